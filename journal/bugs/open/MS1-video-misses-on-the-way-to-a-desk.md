# MS1. Video misses on the way to a desk

Status: fixed in part

**Found by** the outside test of misses (a model).

**The case that fails.** MS1. With the fibre cut, video that a host passes on to a desk misses over 0.1%. The desks are 8 ms from their hosts, on a path that loses nothing. Three cranes have the brief's bursts of 20 packets, and three have relays at the edge and fades of 10 ms. The control has no desks, and its hosts are those 8 ms further away. With `--room`, the desks are in their hosts' room, and all cranes have far relays and fades of 10 ms.

**Cause.** The host held messages behind a gap until their deadline, and the crane planned its last repairs to reach only the host in time.

**Fix.** [Both are mended](../../decisions/forwarding-out-of-order.md), and `repairs_leave_the_time_that_the_receiver_needs_to_pass_messages_on` keeps 99.9% in virtual time. The first case's cranes are now told a `largest_burst` of 8 kB, and that their frames do not survive a cut.

**What is left.** The first case still missed 0.35%, in one run on a busy machine: 0.09 to 0.11% in bursts, and 0.4 to 0.85% in fades. In three runs side by side, with fades only, this build missed 0.35%, the one before 0.51%, and the control 0.12%.
The hosts lost next to nothing. The desks gave up at true ages of 52 to 55 ms, so the two clock bounds together take about 5 ms. The microwave's copies need about as long, so they are probably just too late, and the plan still counts on them.

**Lead.** Count a path as late once the onward time leaves it no window, so that the other one repairs as if it were alone.

**Test.** [Its script](../../../tests/open-bugs/misses/ms1-video-misses-on-the-way-to-a-desk.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
