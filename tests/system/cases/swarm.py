"""Random commands and faults under load. Odd seeds have relays on two paths, and even ones two direct paths."""

import bisect
import copy
import random
from collections.abc import Callable
from pathlib import Path
from socket import IPPROTO_UDP

from cases.consoles import Site, console_of
from cases.disks import CONSOLES, SLACK
from cases.swarm_flows import BOTH_WAYS, FROM_CRANE, OF_CONSOLE, OF_CRANE, TO_CRANE
from rig.files import edit
from rig.record import Note, Record, now, of, sleep
from rig.verdict import Finding, Judgement

CASES = {f"swarm-{seed}": dict(seed=seed, seconds=30) for seed in range(1, 6)}
CASES["self-test-swarm"] = dict(seed=1, seconds=3)
TAKEOVER_AFTER = 1.5


def play(seed: int, seconds: float) -> Record:
    rng = random.Random(seed)
    site = Site(
        3,
        seed % 2 == 1,
        f"state_directory = 'state'\ntakeover_after = '{TAKEOVER_AFTER}s'",
        "keep_alive = '250ms'",
        (0.008, 0.025),
        extras=True,
    )
    site.start_all()
    nodes, commands = list(site.processes), []
    faults: dict[str, tuple[str, float]] = {}
    undo: dict[str, Callable[[str], None]] = dict(
        kill=site.start, pause=site.resume, cut=lambda node: site.link(node, "pass")
    )
    until = now() + seconds
    while now() < until:
        node, console, step = rng.choice(nodes + ["crane"]), rng.choice(site.names), rng.random()
        length, ways, state = (
            rng.choice([0.1, 0.3, 0.3, 0.8, 0.8, 2.5, 4]),
            rng.choice([["up", "down"]] * 2 + [["up"], ["down"]]),
            rng.choice(["drop", "hold"]),
        )
        other = rng.choice(site.names)
        if step < 0.45:
            verb = "take" if step < 0.33 else "release"
            givers = {console, other} if step < 0.08 else {console}
            if verb == "release" and step < 0.42:
                givers = {(site.named() or [console])[-1] or console}
            commands += [site.command_later(verb, it) for it in sorted(givers) if it in site.processes]
        elif node not in faults and len(faults) < 1 + seed % 3:
            if step < 0.62:
                faults[node] = ("kill", now() + length)
                site.stop(node)
            elif step < 0.75:
                faults[node] = ("pause", now() + length)
                site.pause(node)
            elif step < 0.92 and node in [*site.wires, "crane"]:
                faults[node] = ("cut", now() + length)
                site.link(node, state, ways)
            elif not node.startswith("relay") and site.find("start", node=node)[-1]["t"] < now() - 0.5:
                text = Path(f"{node}.toml").read_text()
                edit(node, *(["'250ms'", "'240ms'"] if "'250ms'" in text else ["'240ms'", "'250ms'"]))
                site.reload(node, 0)
        sleep(rng.choice([0.02, 0.1, 0.3, 0.6]))
        for node, (_, ends) in list(faults.items()):
            if ends <= now() or now() >= until:
                undo[faults.pop(node)[0]](node)
    for node, (fault, _) in faults.items():
        undo[fault](node)
    for command in commands:
        command.join()
    sleep(3)
    site.note("calm")
    sleep(1)
    last = rng.choice(site.names)
    site.note("last")
    site.command("take", last)
    site.flows.join("crane", OF_CRANE)
    site.flows.join(last, OF_CONSOLE)
    sleep(2.2)
    site.note("end")
    return [dict(it, console=console_of(it)) if it["kind"] == "controller" else it for it in site.finish()]


def judge(record: Record) -> Judgement:
    wrong: list[Finding] = []

    def fail(rule: str, it: Note, words: str) -> None:
        wrong.append((rule, it["t"], words))

    for it in of(record, "crash"):
        fail("no-crash", it, f"{it['node']} ended by itself with {it['code']}")

    # Each stream: whole messages, in order, once, within one epoch. At the crane, of the console that was last named.
    epochs, named, seen, newest = {}, {}, set(), None
    for it in record:
        key = (it.get("node"), it.get("stream"))
        if it["kind"] == "epoch":
            epochs[key] = [it["epoch"], 0]
        elif it["kind"] == "controller":
            named[key] = it["console"]
            newest = it["console"] if it["node"] == "crane" else newest
        elif it["kind"] in ("message", "lost"):
            if epochs.get(key) != [it["epoch"], it["number"]]:
                fail(
                    "order",
                    it,
                    f"{key} had number {it['number']} of epoch {it['epoch']}, and {epochs.get(key)} was due",
                )
            epochs[key] = [it["epoch"], it["number"] + (it["value"] if it["kind"] == "lost" else 1)]
        if it["kind"] in ("message", "request", "reply", "packet"):
            if it["writer"] is None:
                fail("bytes", it, f"a {it['kind']} has bytes that nobody sent")
            elif (it["kind"], it["index"]) in seen:
                fail("once", it, f"{it['kind']} {it['index']} came twice")
            seen.add((it["kind"], it["index"]))
        if it["kind"] == "message" and it["node"] == "crane" and not it["writer"] == named.get(key) == newest:
            fail(
                "one-controller",
                it,
                f"a command of {it['writer']}, when its stream had named {named.get(key)} and any stream {newest}",
            )
        if it["kind"] == "reply" and it["writer"] != it["client"]:
            fail("own-reply", it, f"{it['client']} got a reply for {it['writer']}")

    # Who had the crane when. A restart of the crane changes nothing, since it has a state_directory.
    reigns: Record = [dict(t=record[0]["t"], console=None)]
    for it in of(record, "controller", node="crane", stream=0):
        if it["console"] != reigns[-1]["console"]:
            reigns.append(it)
    times = [it["t"] for it in reigns]

    def controllers(begin: float, end: float) -> set[str | None]:
        return {
            it["console"]
            for it in reigns[max(0, bisect.bisect(times, begin - SLACK) - 1) : bisect.bisect(times, end + SLACK)]
        }

    for it in record:
        if it["kind"] in ("message", "packet", "request") and it["writer"] is not None:
            console = it["node"] if it["writer"] == "crane" else it["writer"].rstrip("0123")
            if console not in controllers(it["sent"], it["t"]):
                fail("same-console", it, f"a {it['kind']} went between the crane and {console}, which did not have it")

    def outages(node: str) -> list[tuple[float, float]]:
        """When a node was, or may have seemed, silent."""
        spans, began = [], None
        for it in record:
            if it.get("node") == node and it["kind"] in ("exit", "pause", "cut", "reload"):
                began = it["t"] if began is None else began
            if it.get("node") == node and it["kind"] in ("start", "resume", "heal", "reload") and began is not None:
                spans.append((began - SLACK, it["t"] + (1.6 if it["kind"] == "reload" else 0.6)))
                began = None
        return spans

    def down_cut(node: str, t: float) -> Note | None:
        """The cut that kept a console from hearing at this time."""
        links = [it for it in record if it["kind"] in ("cut", "heal") and it["node"] == node and it["t"] < t]
        return links[-1] if links and "down" in links[-1].get("ways", []) else None

    takes, releases = of(record, "command", verb="take"), of(record, "command", verb="release")
    for before, it in zip(reigns[1:], reigns[2:]):
        old, new = before["console"], it["console"]
        if new is None:
            if not any(c["node"] == old and c["began"] <= it["t"] for c in releases):
                fail("reason", it, f"{old} lost the crane, and had not released it")
        elif not any(c["node"] == new and c["began"] <= it["t"] <= c["t"] + SLACK for c in takes):
            # A takeover. Faults of the relays can silence a console too.
            troubles = [span for node in [old, "relay0", "relay1"] for span in outages(node)]
            silent = old and all(
                any(a <= it["t"] - back <= b for a, b in troubles)
                for back in (0.1, TAKEOVER_AFTER / 2, TAKEOVER_AFTER - 0.3)
            )
            heard = [
                m
                for m in of(record, "message", node="crane", writer=old)
                if it["t"] - TAKEOVER_AFTER + SLACK < m["sent"] and m["t"] < it["t"]
            ]
            is_releasing = any(
                c["node"] == old and not c["ok"] and c["began"] < it["t"] and c["t"] > before["t"] for c in releases
            )
            link, link_of_new = (down_cut(node, it["t"] - SLACK) for node in (old, new))
            is_deaf = link and link["t"] < it["t"] - TAKEOVER_AFTER - SLACK and not link_of_new
            if not is_deaf and (heard or not (silent or is_releasing)):
                fail("reason", it, f"{new} got the crane from {old} with no take, silence or deafness")
    for it in takes:
        if it["ok"] and it["node"] not in controllers(it["began"], it["t"]):
            fail("take-done", it, f"{it['node']}'s take succeeded, and the crane did not name it")
        others = [
            c
            for c in takes
            if c is not it and c["node"] == it["node"] and c["began"] < it["t"] + SLACK and it["began"] < c["t"] + SLACK
        ]
        changes = [r for r in reigns if r["console"] == it["node"] and it["began"] + SLACK < r["t"] < it["t"]]
        if "just taken" in it["says"] and changes and not others:
            fail("take-refused", it, f"{it['node']}'s take was refused, and the crane named it")
    for it in releases:
        if it["ok"] and controllers(it["began"], it["t"]) == {it["node"]}:
            fail("release-done", it, f"{it['node']}'s release succeeded, and the crane kept it")
    for it in takes + releases:
        if it["t"] - it["began"] > 10.5:
            fail("command-ends", it, f"a {it['verb']} took {it['t'] - it['began']:.1f} s")

    # The tunnel refuses only what was sent, in a UDP flow that had reached the crane before a change of control.
    # A crane that lists its consoles ends its flows when it restarts, and a console when it is told to release.
    restarts = [it["t"] for kind in ("start", "reload") for it in of(record, kind, node="crane")]
    packets = of(record, "packet")[::-1]
    firsts = {(it["writer"], it["protocol"], it["port"]): it["sent"] for it in packets if it["node"] == "crane"}

    def has_outlived_control(console: str, port: int, until: float) -> bool:
        since = firsts.get((console, IPPROTO_UDP, port), float("inf"))
        return any(since - SLACK <= t <= until + SLACK for t in times + restarts) or any(
            c["node"] == console and c["began"] <= until and since <= c["t"] for c in releases
        )

    for it in of(record, "refusal"):
        owners = CONSOLES if it["node"] == "crane" else [it["node"]]
        if it["port"] is None:
            fail("bytes", it, f"an error quotes bytes that {it['node']} never sent")
        elif it["protocol"] != IPPROTO_UDP:
            fail(
                "refusal", it, f"{it['node']} was refused in protocol {it['protocol']}, which has no other flow to open"
            )
        elif not any(has_outlived_control(owner, it["port"], it["t"]) for owner in owners):
            fail("refusal", it, f"{it['node']} was refused in {it['protocol'], it['port']}, which nothing had ended")

    # If a UDP flow was answered under one control, nothing that is written in it after that control reaches the crane.
    arrived: dict[tuple[str, int, int], float] = {}
    ended: dict[tuple[str, int, int], float] = {}
    for it in record:
        if it["kind"] in ("exit", "start", "reload") and it["node"] == "crane":
            arrived.clear()  # It stores only the flows that it has answered.
        elif it["kind"] == "packet" and it["node"] == "crane" and it["protocol"] == IPPROTO_UDP:
            flow = (it["writer"], it["protocol"], it["port"])
            arrived.setdefault(flow, it["t"])
            if flow in ended and ended[flow] < it["sent"]:
                fail("flow-ends", it, f"{flow} reached the crane after a change of control had ended it")
        elif it["kind"] == "packet":
            flow, following = (it["node"], it["protocol"], it["port"]), bisect.bisect(times, it["t"])
            is_answer = flow in arrived and arrived[flow] < it["sent"]
            if is_answer and following < len(times) and controllers(it["sent"], it["t"]) == {it["node"]}:
                ended.setdefault(flow, times[following])

    # Once all is healed, everyone agrees and everything flows. So it does after one more take.
    calm, last, end = of(record, "calm")[0], of(record, "last")[0], of(record, "end")[0]
    if not takes[-1]["ok"]:
        fail("recovers", takes[-1], f"with no fault, a take failed: {takes[-1]['says']}")
    for begin, it in [(calm["t"], last), (end["t"] - 1.8, end)]:
        console = reigns[bisect.bisect(times, it["t"]) - 1]["console"]
        for node in CONSOLES:
            told = [
                line["console"] for line in of(record, "line", node=node, event="controller") if line["t"] < it["t"]
            ]
            if told[-1] != console:
                fail("agree", it, f"{node} was last told {told[-1]}, and the crane names {console}")
        two_way = [IPPROTO_UDP, BOTH_WAYS] + ([OF_CRANE, OF_CONSOLE] if it is end else [])
        for kind, fields in (
            [
                ("message", dict(writer=console)),
                ("message", dict(node=console)),
                *(("packet", dict(writer=console, protocol=p)) for p in (*two_way, TO_CRANE)),
                *(("packet", dict(node=console, protocol=p)) for p in (*two_way, FROM_CRANE)),
                ("reply", dict(client=f"{console}0")),
            ]
            if console
            else []
        ):
            if not any(begin < m["t"] < it["t"] for m in of(record, kind, **fields)):
                fail("recovers", it, f"with no fault, no {kind} with {fields}")
    counts = ", ".join(f"{len(of(record, it))} of kind `{it}`" for it in ("message", "reply", "packet", "refusal"))
    return wrong, f"{len(of(record, 'command', ok=True))} of {len(takes + releases)} commands confirmed, {counts}"


def falsify(record: Record) -> Judgement:
    """Each lie must break its rule."""

    def pick(copied: Record, kind: str, **fields: object) -> Note:
        return of(copied, kind, **fields)[-1]

    def stranger(it: Note, key: str) -> None:
        it[key] = next(name for name in CONSOLES if not it[key].startswith(name))

    def extra_controller(copied: Record) -> None:
        it = dict(pick(copied, "controller", node="crane", stream=0), t=copied[-1]["t"] - 0.5)
        stranger(it, "console")
        copied.insert(bisect.bisect([e["t"] for e in copied], it["t"]), it)

    def later(take: Note) -> Note:
        take.update(began=take["t"] + 1, t=take["t"] + 1.1)
        return take

    def needless_refusal(copied: Record) -> None:
        it = pick(copied, "packet", node="crane", protocol=IPPROTO_UDP)
        it["port"] = 1
        copied.append(dict(it, kind="refusal", node=it["writer"]))

    def outliving_flow(copied: Record) -> None:
        it, t = dict(pick(copied, "packet", node="crane", protocol=IPPROTO_UDP), port=1), copied[-1]["t"]
        copied += [
            dict(it, sent=t + 1, t=t + 1),
            dict(it, sent=t + 2, t=t + 2, node=it["writer"], writer="crane"),
            dict(pick(copied, "controller", node="crane", stream=0), t=t + 3, console=None),
            dict(it, sent=t + 4, t=t + 4),
        ]

    lies: dict[str, Callable[[Record], None]] = {
        "one-controller": lambda r: stranger(pick(r, "message", node="crane"), "writer"),
        "same-console": lambda r: stranger(pick(r, "packet", writer="crane"), "node"),
        "order": lambda r: pick(r, "message", node="crane").update(epoch=1),
        "once": lambda r: r.append(pick(r, "packet")),
        "bytes": lambda r: pick(r, "request").update(writer=None),
        "own-reply": lambda r: stranger(pick(r, "reply"), "client"),
        "refusal": needless_refusal,
        "flow-ends": outliving_flow,
        "reason": extra_controller,
        "take-done": lambda r: stranger(later(pick(r, "command")), "node"),
        "release-done": lambda r: r.append(later(dict(pick(r, "command"), verb="release"))),
        "agree": lambda r: pick(r, "line", node="east", event="controller").update(console="west"),
    }
    missed, true = [], set(judge(record)[0])
    for rule, lie in lies.items():
        copied = copy.deepcopy(record)
        lie(copied)
        if not any(it[0] == rule for it in set(judge(copied)[0]) - true):
            missed.append(("lie-is-caught", record[0]["t"], f"a falsified record did not break `{rule}`"))
    return missed, f"{len(lies) - len(missed)} of {len(lies)} lies were caught"
