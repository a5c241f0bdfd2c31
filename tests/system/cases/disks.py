"""Hand-over among three consoles, while the crane's disk is slow, failing, full, old or empty, and it boots."""

import random
import shutil
import signal
import uuid
from typing import NamedTuple

from cases import streams
from rig.files import Table, keygen, sh, shim, stream, write_file
from rig.network import Call, Wire, local
from rig.processes import Rig, Writer
from rig.record import Note, Record, now, of, sleep
from rig.verdict import Finding, Judgement

CONSOLES = ["north", "south", "east"]
WRITING, LOSING = ["slow", "failing", "unsynced", "full"], ["old", "old", "empty", "zeroed"]
CASES = {
    "disks-sound": dict(seed=100, writing=[], losing=[], takeover=None),
    "disks-writing": dict(seed=200, writing=WRITING, losing=[], takeover=None),
    "disks-losing": dict(seed=300, writing=[], losing=LOSING, takeover=None),
    "disks-both": dict(seed=400, writing=WRITING, losing=LOSING, takeover=None),
    "disks-writing-takeover": dict(seed=500, writing=WRITING, losing=[], takeover=1.5),
    "disks-both-takeover": dict(seed=600, writing=WRITING, losing=LOSING, takeover=1.5),
}
SECONDS = 70
DEADLINE = 0.3
# Commands and JSON lines are dated by a Python thread, so they may be this late. Frames are dated by the kernel.
SLACK = 0.15
# A crane that does not obey its reachable controller must have said why by then.
ALARM_WITHIN = 4


def ends(node: str, number: int = 0) -> Table:
    """The streams and paths of the crane, or of a console with this number."""
    if node == "crane":
        sends, receives, key, port = ("video", 7311), ("hoist", 7310), "listen", 7400
    else:
        sends, receives, key, port = ("hoist", 7600 + number), ("video", 7620 + number), "connect", 7500 + 10 * number
    name, role = ("centre", "responder") if node == "crane" else ("crane-17", "initiator")
    paths = [{"name": f"p{it}", "rate": "20Mbit/s", key: local(port + it)} for it in range(2)]
    send, receive = [stream(*sends, DEADLINE)], [stream(*receives, DEADLINE, framed=True)]
    return dict(id=17, name=name, role=role, send=send, receive=receive, path=paths)


class Site(Rig):
    """The crane's host has a /run, a /dev/shm and a boot id of its own."""

    def __init__(self, seed: int, takeover: float | None) -> None:
        super().__init__()
        self.note("settings", takeover=takeover)
        keys = {it: keygen(it) for it in ["crane", *CONSOLES]}
        consoles = [dict(name=it, public_key=keys[it]) for it in CONSOLES]
        own = dict(consoles=consoles, state_directory="state", takeover_after=takeover and f"{takeover}s")
        write_file("crane", [ends("crane") | own])
        self.listen(7310)
        Writer(self, "crane", 7311, 300, 1000)
        self.wires = {}
        for number, node in enumerate(CONSOLES):
            port = 7500 + 10 * number
            write_file(node, [dict(ends(node, number), consoles=consoles, public_key=keys["crane"])])
            self.wires[node] = [
                Wire(self.loop, port, 7400, 0.008 + 0.006 * number, 0, seed),
                Wire(self.loop, port + 1, 7401, 0.025, 0.05, seed),
            ]
            self.listen(7620 + number)
            Writer(self, node, 7600 + number, 200, 200)
        sh("mkdir state && mount -t tmpfs -o size=256k none state")
        mounts = "mount --bind host/run /run && mount --bind host/shm /dev/shm"
        mounts += ' && mount --bind host/boot_id /proc/sys/kernel/random/boot_id && exec "$@"'
        self.prefixes["crane"] = ["unshare", "--mount", "sh", "-c", mounts, "sh", "env", f"LD_PRELOAD={shim('disk')}"]
        self.backups: list[str] = []
        self.boot()

    def boot(self) -> None:
        self.note("boot")
        sh(f"rm -rf host && mkdir -p host/run host/shm && echo {uuid.uuid4()} >host/boot_id")

    def set_disk(self, fault: str | None) -> None:
        sh("rm -f disk-* state/filler")
        if fault:
            sh("cat /dev/zero >state/filler || true" if fault == "full" else f"touch disk-{fault}")
        self.note("disk", fault=fault)

    def back_up(self) -> None:
        self.backups.append(shutil.copytree("state", f"backup{len(self.backups)}"))

    def lose_disk(self, how: str, backup: str) -> None:
        self.set_disk(None)
        if how == "zeroed":
            sh("find state -type f -exec shred --exact -n 0 -z {} +")
        else:
            sh("find state -mindepth 1 -delete" + (f" && cp -a {backup}/. state" if how == "old" else ""))
        self.note("disk_lost", how=how)

    def fault(self, node: str, how: str) -> Call:
        """Puts a console out of reach, and returns what undoes that."""
        self.note("away", node=node, how=how)
        if how == "cut":
            self.cut(node, True)
        elif how == "pause":
            self.pause(node)
        else:
            self.stop(node)

        def undo() -> None:
            if how == "cut":
                self.cut(node, False)
            elif how == "pause":
                self.resume(node)
            else:
                self.start(node)
            self.note("back", node=node)

        return undo

    def take_again(self, holder: str) -> None:
        """After a boot. The wait lets the other consoles hear of it, before which their takes are refused."""
        self.command("take", holder)
        sleep(DEADLINE)

    def cut(self, node: str, is_cut: bool) -> None:
        for wire in self.wires[node]:
            wire.cut(is_cut)

    def start_all(self) -> None:
        for node in ["crane", *CONSOLES]:
            self.start(node)
        for node in ["crane", *CONSOLES]:
            self.expect("line", node=node, event="ready")
        sleep(1)


def play(seed: int, writing: list[str], losing: list[str], takeover: float | None) -> Record:
    """Each round: a console may go away, the disk may go bad, a command is given, and the crane restarts."""
    dice, site = random.Random(seed), Site(seed, takeover)
    site.start_all()
    site.command("take", "north")
    holder: str | None = "north"
    until = now() + SECONDS
    while now() < until:
        site.back_up()
        away, ways = {}, ["cut", "cut", "cut", "pause", "kill"]
        verb, giver = (
            ("release", holder)
            if holder and dice.random() < 0.3
            else ("take", dice.choice([it for it in CONSOLES if it != holder]))
        )
        if dice.random() < 0.6:
            node = dice.choice([it for it in [holder, holder, *CONSOLES] if it not in (None, giver)])
            away[node] = site.fault(node, dice.choice(ways))
        site.set_disk(dice.choice([None, *writing]))
        command, holder = site.command_later(verb, giver), giver if verb == "take" else None
        command.join(dice.choice([0.03, 0.08, 1, 6, 6, 6]))
        sleep(dice.choice([0, 0, 0.1, 0.5]))
        if dice.random() < 0.25:
            site.set_disk(None)
            sleep(dice.choice([0.1, 1]))
        site.stop("crane", dice.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
        if has_booted := dice.random() < 0.6:
            site.boot()
        if dice.random() < 0.7:
            site.set_disk(None)
        if losing and dice.random() < 0.75:
            site.lose_disk(dice.choice(losing), dice.choice(site.backups[-3:]))
        if dice.random() < 0.7:
            for node in list(away):
                away.pop(node)()
            node = dice.choice([giver, *CONSOLES])
            away[node] = site.fault(node, dice.choice(ways))
        site.start("crane")
        sleep(dice.choice([0.6, 1, 2.5, ALARM_WITHIN + 1]))
        site.set_disk(None)
        for undo in away.values():
            undo()
        command.join()
        sleep(1)
        if has_booted and holder:
            site.take_again(holder)
    sleep(ALARM_WITHIN + 1)
    site.command("take", last := dice.choice(CONSOLES))
    site.note("calm", node=last)
    sleep(1)
    return site.finish()


class Claim(NamedTuple):
    """The newest proof of who has the crane: a confirmed command, or a message that the crane obeyed."""

    # None after a release or a boot.
    owner: str | None
    at: float


class Judge:
    """Follows who has the right to the crane.

    It goes by what the crane obeys, and not by whom it names while it saves or waits.
    """

    def __init__(self, record: Record) -> None:
        self.wrong: list[Finding] = []
        self.record, self.waits = record, 0
        self.takeover, self.commands = of(record, "settings")[0]["takeover"], of(record, "command")
        self.lines, self.lost_disks = of(record, "line"), of(record, "disk_lost")
        self.absences = {
            node: [(a["t"], b["t"]) for a, b in zip(of(record, "away", node=node), of(record, "back", node=node))]
            for node in CONSOLES
        }

    def commands_between(self, begin: float, end: float, **fields: object) -> Record:
        return [it for it in of(self.commands, "command", **fields) if it["t"] + SLACK >= begin and it["began"] <= end]

    def owners(self, claim: Claim, t: float) -> set[str]:
        takers = (it["node"] for it in self.commands_between(claim.at, t, verb="take"))
        return {it for it in (claim.owner, *takers) if it}

    def may_be_taken_over(self, claim: Claim, t: float) -> bool:
        owners = self.owners(claim, t)
        return (
            self.takeover
            and t - claim.at > self.takeover - DEADLINE
            and any(
                begin < t and claim.at < end + 0.6 and end + 0.6 - begin > self.takeover
                for it in owners
                for begin, end in self.absences[it]
            )
        )

    def obeys(self, claim: Claim, it: Note) -> None:
        writer, t = it["writer"], it["t"]
        if (
            writer == claim.owner
            or self.commands_between(claim.at, t, verb="take", node=writer)
            or self.may_be_taken_over(claim, t)
        ):
            return
        causes = [
            note.get("fault") or note.get("how") or note["kind"]
            for note in self.record
            if claim.at - 1 < note["t"] < t
            and (
                note["kind"] in ("boot", "disk_lost")
                or note.get("fault")
                or note["kind"] == "stop"
                and note["node"] == "crane"
            )
        ]
        words = f"the crane obeyed {writer}, and belonged to {claim.owner or 'nobody'}; after {', '.join(causes)}"
        self.wrong.append(("right-console" if self.owners(claim, t) else "obeys-nobody", t, words))

    def waited(self, claim: Claim, began: float, t: float) -> None:
        """From `began` to `t` no fault began or ended, and the crane obeyed nobody."""
        absent = [node for node, spans in self.absences.items() if any(a < t and began < b for a, b in spans)]
        in_doubt = [it for it in self.commands_between(claim.at, t) if not it["ok"] or it["t"] > began]
        if claim.owner in (None, *absent) or in_doubt or self.may_be_taken_over(claim, began):
            return
        started = max(it["t"] for it in of(self.record, "start", node="crane") if it["t"] <= began)
        disk = [it["fault"] for it in of(self.record, "disk") if it["t"] <= began][-1]
        self.waits += 1
        if not absent and not disk:
            self.wrong.append(
                (
                    "resumes",
                    t,
                    f"with every console in reach, the crane did not obey {claim.owner} for {t - began:.1f} s",
                )
            )
        elif disk != "slow" and not any(
            started < it["t"] < t for it in of(self.lines, "line", node="crane", event="alarm")
        ):
            self.wrong.append(
                (
                    "no-silent-wait",
                    t,
                    f"the crane did not obey {claim.owner} for {t - began:.1f} s, and raised no alarm",
                )
            )

    def run(self) -> list[Finding]:
        claim: Claim | None = None
        named, quiet_since, booted = None, None, 0
        for it in sorted(self.record, key=lambda it: it["t"]):
            kind, t, at_crane = it["kind"], it["t"], it.get("gateway") == "7310/17"
            if kind in ("start", "stop", "away", "back", "disk", "command") or kind == "message" and at_crane:
                if claim and quiet_since and t - quiet_since > ALARM_WITHIN:
                    self.waited(claim, quiet_since, t)
                quiet_since = None if kind == "stop" else t
            if kind == "controller" and at_crane:
                named = CONSOLES[it["number"]] if it["value"] else None
            elif kind == "message" and at_crane and claim:
                if it["writer"] != named:
                    self.wrong.append(
                        ("named-console", t, f"a command of {it['writer']} came, and the crane had named {named}")
                    )
                self.obeys(claim, it)
                claim = Claim(it["writer"], t)
            elif kind == "boot":
                claim, booted = Claim(None, t), t
            elif kind == "command" and it["began"] < booted:
                continue
            elif kind == "command" and it["ok"] and it["verb"] == "take":
                claim = Claim(it["node"], it["began"])
            elif (
                kind == "command"
                and it["ok"]
                and claim
                and it["node"] == claim.owner
                and not self.may_be_taken_over(claim, t)
            ):
                claim = Claim(None, claim.at)
        if not self.commands[-1]["ok"]:
            self.wrong.append(
                ("recovers", self.commands[-1]["t"], f"with no fault, a take failed: {self.commands[-1]['says']}")
            )
        return self.wrong


def judge(record: Record) -> Judgement:
    it = Judge(record)
    wrong = (
        it.run()
        + streams.judge(record, lambda _: DEADLINE)[0]
        + streams.recovers(record, ["crane", of(record, "calm")[0]["node"]])
    )
    return wrong, (
        f"{len(of(record, 'command', ok=True))} of {len(it.commands)} commands confirmed, "
        f"{len(of(record, 'stop', node='crane'))} restarts, "
        f"{len(it.lost_disks)} lost disks, {it.waits} long waits, {streams.totals(record)}"
    )
