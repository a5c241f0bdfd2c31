#!/usr/bin/env python3
"""Files written by hand, with the roles of the manual's example: the crane is the initiator. `hawser desk control`
must find its host. In the control the host is the initiator."""

from pathlib import Path

from rig import Terminal, hawser, main, need, sleep, wait, write_toml


def play(control):
    t = Terminal()
    keys = {it: hawser("keygen", f"{it}.secret").stdout.strip() for it in ("host", "crane", "desk")}

    def peer(name, other, number, is_initiator, **more):
        path = {
            "name": "direct",
            "rate": "20Mbit/s",
            "connect" if is_initiator else "listen": f"127.0.0.1:{7500 + number}",
        }
        role = "initiator" if is_initiator else "responder"
        return dict(name=name, role=role, id=number, public_key=keys[other], path=[path], **more)

    video, commands = dict(name="video"), dict(name="commands")
    at = lambda entry, port: [dict(entry, gateway=f"127.0.0.1:{port}")]  # noqa: E731
    files = dict(
        host=[
            peer("crane-17", "crane", 17, control, switched="crane", receive=[video], send=[commands]),
            peer("desk-1", "desk", 1, True, switched="desk", send=[video], receive=[commands]),
        ],
        crane=[peer("centre", "host", 17, not control, send=at(video, 7300), receive=at(commands, 7302))],
        desk=[peer("host", "host", 1, False, switched="host", receive=at(video, 7400), send=at(commands, 7402))],
    )
    for name, peers in files.items():
        t.files[name] = Path(f"{name}.toml")
        write_toml(t.files[name], dict(key=dict(file=f"{name}.secret"), peer=peers))
    if hawser("check", "host.toml").returncode:
        need(not control, "the file is refused")
        return []
    for name in files:
        t.run(name)
    need(wait(lambda: hawser("desk", "list").stdout == "desk-1 has no crane\n"), "the desk is not heard")
    need(wait(lambda: t.log("crane", "new_epoch")), "the crane is not heard")
    sleep(0.5)
    done = hawser("desk", "control", "desk-1", "crane-17")
    return [done.stderr.strip()] * bool(done.returncode)


main(play)
