#!/usr/bin/env python3
"""M5: when the first two relays of a crane's pool are slow, it goes back and forth between them, and never tries the
sound ones.

The cranes have a spare, and the fibre is cut. Of four 5G relays, the one in use becomes 30 ms slower, and 6 s later
the next. With --control only the first does."""

import rig

rig.main(lambda: rig.sick_relays(1 if rig.CONTROL else 2, spare=True, extra_ms=30))
