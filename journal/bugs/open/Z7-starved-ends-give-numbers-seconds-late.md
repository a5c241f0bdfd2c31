# Z7. Starved ends give numbers seconds late

Status: fixed in part

**Found by** a review of the manual, the tests and the journal (a model).

**How it shows.** The swarm no longer excuses late reports on a thread that is short of time. About one in a hundred of such runs has some. Five were shrunk: each has a receiver or a relay at 100 times the usual cost, with one connection that overloads it, and no fault.
A loss's first late report came 5 to 80 ms after its limit. Seed 2681 passes, but its thread is now only 100 times slower.

**Causes,** at the receiver of seed 7300000071.

1. It [refused its own queue as replays](D1-deferred-connection-never-catches-up.md#false-losses-at-a-busy-receiver), with the marks in it.
2. A deferred connection's slice grows with the time for its datagrams, but the reading of the socket did not count. So a turn read for 50 ms, and then had one short slice for all their control packets.
3. Nothing is paused while all streams together have under 3,000 packets a second, which already fill so slow a thread.

**Fix, in part.** The first two are mended. With the first, twelve seeds had up to 258 late reports of commands, and 770 in all. With both, they had up to 33, and 56 in all.

**What failed.** To count the reading beside neighbours too gave a runaway crane longer slices, and cost a neighbour up to 0.9%. So it counts only while most connections are deferred.

**Left.** The third. And the relay of seed 221, whose socket overflows and which drops 3,700 records as stale: there was no time for that.

**Test.** `crates/hawser-sim/tests/open/Z7-*` are expected to fail.

[The README](../../../README.md#known-issues) lists it.
