#!/usr/bin/env python3
"""The centre's own firewall drops the long datagrams that its gateway sends to the application, and no line names
that cause.

With --control there is no such rule.
"""

import sys

from rig import Sink, calling, centre, crane, listening, pair, play, says, verdict

if "--control" not in sys.argv:
    centre.firewall("output", "ip daddr 127.0.0.1 udp length gt 1000 drop")
sink = Sink(centre)
near, far = pair([calling(0)], [listening(0)])
missed = sink.missed(play(crane, 6))
told = says(r"not permitted|EPERM|firewall", far, far.status())
verdict(
    missed < 1 or told,
    told
    or f"{missed:.0f}% missed, with {len(far.events('lost'))} `lost` lines, and {len(far.complaints())} lines say why",
)
