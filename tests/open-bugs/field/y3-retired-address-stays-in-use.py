#!/usr/bin/env python3
"""A relay is being moved to another machine, so its name has both addresses when the ends start. The new machine
starts, and the old address
leaves the DNS. A centre that restarts then goes to the new one, and the crane must be there too.
In the control the name goes from the old address to the new in one step."""

import signal

from rig import (
    CONTROL,
    OFTEN,
    Process,
    Sink,
    centre,
    centre_file,
    crane,
    crane_file,
    flows,
    names,
    need,
    play,
    relay,
    relayed,
    verdict,
)

OLD, NEW = "10.101.0.9", "10.101.0.8"
centre.sh(f"ip address add {OLD}/24 dev eth0; ip address add {NEW}/24 dev eth0")
names({"relay.test": OLD if CONTROL else f"{OLD} {NEW}"})
relay("old", f"{OLD}:7100")
sink = Sink(centre)
far = Process(centre, centre_file([relayed("responder", "relay.test:7100")], OFTEN))
near = Process(crane, crane_file([relayed("initiator", "relay.test:7100")], OFTEN))
need(flows(sink), "nothing arrives at first")

relay("new", f"{NEW}:7100")
names({"relay.test": NEW})
play(crane, 5)
need(flows(sink), "nothing arrives before the restart")

far.stop(signal.SIGTERM)
far = Process(centre, "centre.toml")
play(crane, 2)
sent = play(crane, 20)
missed = sink.missed(sent)
print(*near.complaints(), sep="\n")
verdict(missed < len(sent) / 100, f"{missed} of {len(sent)} messages missed, from 2 to 22 s after the centre's restart")
