#!/usr/bin/env python3
"""An outsider with no key floods a centre's port of one path, with junk that looks like a crane's Initials.

That crane's second path is clean, and must carry its video. In the control, the same junk names an id that nobody has.
"""

import os
import struct

from rig import main, video_in_a_flood


def initial(id):
    claims = struct.pack(">IBQQ", id, 0, 10**6, 2**40)
    return struct.pack(">BIB", 8, id, 4) + claims + bytes(48) + os.urandom(16)


main(lambda: video_in_a_flood(initial, int(os.environ.get("JUNK", 2_000_000))))
