# Z7. Starved ends give numbers seconds late

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**How it shows.** The swarm no longer excuses late reports on a thread that is short of time. About one in a hundred of such runs has some. Five were shrunk: each has a receiver or a relay at 100 times the usual cost, with one connection that overloads it, and no fault.
A loss's first late report came 5 to 80 ms after its limit. Seed 2681 passes, but its thread is now only 100 times slower.

**Fix.** Not tried yet.

**Test.** `crates/hawser-sim/tests/open/Z7-*` are expected to fail.

[The README](../../../README.md#known-issues) lists it.
