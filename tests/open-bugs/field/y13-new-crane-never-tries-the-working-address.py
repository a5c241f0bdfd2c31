#!/usr/bin/env python3
"""A relay's name gains a second address, which this host cannot reach. A reload then adds a peer, and that must find
the relay as the first did.
In the control the name stays as it is."""

from rig import (
    CONTROL,
    OFTEN,
    PUBLIC,
    Process,
    Sink,
    centre,
    crane,
    names,
    need,
    play,
    relay,
    relayed,
    router,
    sleep,
    token,
    until,
    verdict,
    write,
)

names({"relay.test": "10.102.0.2"})
router.firewall("forward", "ip daddr 10.101.0.2 drop")
relay("one", "0.0.0.0:7100")
KEYS = {1: "crane", 2: "south"}


def peer(id, role, key, address, **streams):
    return dict(
        name=f"peer-{id}",
        role=role,
        id=id,
        public_key=PUBLIC[key],
        clock_error="100us",
        path=[relayed(role, address, token=token(role, id))],
        **streams,
    )


def hub_file(*ids):
    peers = [
        peer(
            id, "initiator", KEYS[id], "relay.test:7100", send=[dict(name="commands", gateway=f"127.0.0.1:{7300 + id}")]
        )
        for id in ids
    ]
    return write("hub.toml", key={"file": "centre.key"}, threads=1, peer=peers, **OFTEN)


sinks = {id: Sink(centre, ("127.0.0.1", 7400 + id)) for id in KEYS}
for id, key in KEYS.items():
    far = peer(
        id, "responder", "centre", "127.0.0.1:7100", receive=[dict(name="commands", gateway=f"127.0.0.1:{7400 + id}")]
    )
    Process(centre, write(f"{key}.toml", key={"file": f"{key}.key"}, peer=[far]))
hub = Process(crane, hub_file(1))


def missed(id, seconds):
    return sinks[id].missed(play(crane, seconds, to=("127.0.0.1", 7300 + id)))


need(until(lambda: not missed(1, 0.1)), "nothing arrives at first")
if not CONTROL:
    names({"relay.test": "10.102.0.2 10.101.0.2"})
sleep(3)
hub_file(1, 2)
need(hub.reload().returncode == 0, "no reload")
sleep(5)
new, old = missed(2, 10), missed(1, 1)
print(*hub.complaints(), sep="\n")
verdict(new < 20 and old < 20, f"the new peer missed {new} of 2000 messages, and the first {old} of 200")
