#!/usr/bin/env python3
"""Two tunnels of one network run on a centre's machine. Reloads move a crane from the first to the second, the new
host first. The machine must then reach it.
In the control the old host is reloaded first. It uses field/rig.py, unchanged."""

from rig import CONTROL, PUBLIC, Process, Sink, centre, crane, crane_file, need, play, sleep, until, verdict, write


def file(index, has_crane):
    def peer(name, id, key, port):
        return dict(
            name=name,
            role="initiator",
            id=id,
            public_key=PUBLIC[key],
            clock_error="100us",
            allowed=[f"10.88.0.{id}"],
            path=[dict(name="fibre", rate="40Mbit/s", connect=f"10.1.0.2:{port}")],
        )

    peers = [peer("other", 8 + index, "south", 7318 + index)] + [peer("crane", 1, "crane", 7310)] * has_crane
    return write(
        f"host{index}.toml",
        key={"file": "centre.key"},
        threads=1,
        peer=peers,
        tunnel=dict(device=f"hawser{index}", addresses=["10.88.255.254/16"]),
    )


hosts = [Process(centre, file(0, True)), Process(centre, file(1, False))]
path = dict(name="fibre", rate="40Mbit/s", listen="10.1.0.2:7310")
Process(
    crane,
    crane_file(
        [path], top={"tunnel": {"addresses": ["10.88.0.1/16"]}}, role="responder", send=None, allowed=["10.88.255.254"]
    ),
)
plc = Sink(crane, ("10.88.0.1", 502))
need(until(lambda: not plc.missed(play(centre, 0.1, 100, 100, ("10.88.0.1", 502)))), "no tunnel at first")
file(0, False), file(1, True)
for it in hosts[:: 1 if CONTROL else -1]:
    need(it.reload().returncode == 0, "a reload has failed")
need(until(lambda: [it for it in hosts[1].lines if "epoch" in it], 10), "the new host has not got the crane")
sleep(1)
missed = plc.missed(play(centre, 1, 100, 100, ("10.88.0.1", 502)))
print(centre.sh("ip route get 10.88.0.1").split("\n")[0], hosts[1].errors)
verdict(missed < 50, f"{missed} of 100 datagrams have not reached the crane")
