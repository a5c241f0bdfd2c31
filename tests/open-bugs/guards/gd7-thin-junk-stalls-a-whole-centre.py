#!/usr/bin/env python3
"""A centre listens for 250 cranes. An outsider with no key sends it 12 Mbit/s of Initials of another version, from
senders that cannot be answered.

A crane that the junk does not name, and that has a clean second path, must still get its commands. In the control, the
same senders can be answered.
"""

from rig import CONTROL, commands_beside_junk, main

main(lambda: commands_beside_junk(lambda n: (0x7F010000 + n, 9 if CONTROL else 0)))
