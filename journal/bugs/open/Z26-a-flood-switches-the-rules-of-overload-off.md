# Z26. A flood switches the rules of overload off

Status: fixed in part

**Found by** a review of the manual, the tests and the journal (a model).

**Cause.** One refused datagram for four honest packets stopped the line, however little time those took.

**Fix, in part.** Strangers' datagrams are judged by their time, and stop the line only from 8% of the thread. A flooded socket's queue does not count as a wait, and a thread that is short of time reads one batch of it in a turn.

**What failed.** With a limit of half of the thread, an overloaded one paused streams under a flood that took a fifth of it. But a receiver at 85% of its capacity then paused 13 to 16 cranes under a larger flood, where it must pause none.

**Second fix.** Beside a larger flood, the line moves for the part of the excess that the flood's time does not explain. A packet that is shed still costs half, so a flood explains an excess of twice its share.

**Left.** A flood that takes half of the thread explains any excess, so it still stops the line. So does junk from a peer or a relay, whose time is not measured. `the_line_moves_beside_a_flood_that_takes_half_of_the_thread` is an expected failure for the first, on the line alone: simulated threads still paused streams beside 60,000 datagrams a second on each hop. No test shows the second.

**Test.** `a_flood_on_one_path_hides_no_overload`. Its second flood was an expected failure at a sender, and now passes. [The README](../../../README.md#known-issues) lists it.

## With measured room

[The new rule](../../decisions/measured-room.md) leaves a flood's time out of its measurement, so a flood of half of the thread no longer stops the line. `beside_a_flood_it_moves_only_if_the_thread_would_be_overloaded_without_that` replaces the expected failure. Junk from a peer or a relay still stops it.
