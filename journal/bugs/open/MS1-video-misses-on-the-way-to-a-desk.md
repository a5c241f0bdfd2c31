# MS1. Video misses on the way to a desk

Status: fixed in part

**Found by** the outside test of misses (a model).

**The case that fails.** MS1. With the fibre cut, video that a host passes on to a desk misses over 0.1%. The desks are 8 ms from their hosts, on a path that loses nothing. Three cranes have the brief's bursts of 20 packets, and three have relays at the edge and fades of 10 ms. The control has no desks, and its hosts are those 8 ms further away. With `--room`, the desks are in their hosts' room, and all cranes have far relays and fades of 10 ms.

**Cause.** The host held messages behind a gap until their deadline, and the crane planned its last repairs to reach only the host in time.

**Fix.** [Both are mended](../../decisions/forwarding-out-of-order.md), and `repairs_leave_the_time_that_the_receiver_needs_to_pass_messages_on` keeps 99.9% in virtual time. The first case's cranes are now told a `largest_burst` of 8 kB, and that their frames do not survive a cut.

**A second cause.** A crane's hop repairs took their last chance from the end of the lane's window, which still reached only the host. And on a path with little time, a copy waited behind a burst of repairs.

**Its fix.** The lane's whole window leaves the onward time. With a window of under 10 ms, repairs leave only while the path is nearly idle.
`a_cranes_hop_repairs_and_copies_reach_its_desk_in_time` missed 0.22% before, and misses 0.075%. The second change gains nothing there. With no desk and a deadline of 47 ms, it takes 0.12% to 0.04% with edge relays, and 0.19% to 0.09% with far ones.
The cost is that a host and its nearer desks no longer get what would be too late for the controlling one. `repairs_leave_the_time_…` misses 0.098%, against 0.089%.

**What is left.** On four cores, three such cranes missed 0.17% before and 0.04% after, in one run each. The script's six cranes keep those cores 80% busy, and missed 0.20 and 0.48%.
The microwave's copies then reach the desk at ages of 51 to 54 ms. The two clock bounds add 4 to 5 ms and the guard 2, so each further millisecond makes many of them late.

**The old lead cannot work.** It was to plan as if 5G were alone. With 18 ms for its repairs, a fifth of its losses are in fades that last longer, which is about 1%.

**Test.** [Its script](../../../tests/open-bugs/misses/ms1-video-misses-on-the-way-to-a-desk.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.

**CI** found that holding back the repairs of every path with a short window cost `open/U3-long-cut-with-no-claim` 0.3% on each seed, which broke its ceiling. The path with the most time now keeps its repairs.
