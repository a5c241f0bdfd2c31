# D12. A flood of short repairs stops a neighbour on a thread that shares its core

Status: fixed in part

**How it showed.** `neighbours::wide_repairs_do_not_stop_a_neighbour_at_a_centre` failed on a busy machine. The centre had 0.18 cores,
and the honest stream missed 468 of 726 messages. It is not new: 99ec7fc5 missed 75% in 12 runs on shared cores, and e10338f0 65%.

**Cause.** No slice bounds the time that it takes to queue or shed a deferred connection's packets, and this attack sends several hundred
thousand a second. So the sockets fell behind, and the turns grew long. The neighbour was then deferred too, and with one short slice in each
long turn it did not catch up. In the two traces that were read, nothing was paused.

**Fix.** A turn drops a deferred connection's repairs after the first 1,024, unread. And the time that it takes to queue one connection's
packets lengthens the slices of the others.

**Tests.** The test above, unchanged. In `fair_queue.rs`: `a_turn_takes_in_only_so_many_repairs_of_each_deferred_connection` and
`the_intake_of_a_flood_lengthens_only_the_slices_of_its_neighbours`. No test in virtual time plays the whole case.

**The first case again.** `hawser bench neighbours --seconds 3 wide-repairs`, on 16 cores beside spinners and builds, at a load of up to 200.
One build had a switch for each rule, and the variants ran at the same time. The centre had about 0.2 cores.

| | runs | mean missed | runs that missed half or more |
|---|---|---|---|
| without the fix | 73 | 55% | 42 |
| with it | 73 | 7% | 1 |

So a host that is starved enough can still fail the test.

**Cost.** The dropped repairs count as `overflowed`, and their sender takes them for losses of the path. Ordinary traffic was not compared
on port days or in the swarm.

**What failed.** Either rule alone did less. It was no better to end a slice in the middle of shedding, to shed only when a packet leaves
the queue, or to count the queueing in a turn's time for reading.

## A last reading

By reading only, a separate review found no wrong data, lost number, panic or hang in 770c6a08. But the 1,024 repairs are counted for each connection and not for each path, so a hostile relay's flood can now cost that connection its other paths' repairs; recoded packets are not counted; and `owed` has no upper limit, so one hostile connection lengthens the slice of another.

Each path now has 128 repairs beyond the 1,024, so a relay's flood leaves the others theirs: `a_flood_of_repairs_on_one_path_leaves_the_others_theirs`. A peer that floods on all its paths gets under twice the old limit. The first case was not timed again.

The status was `fixed`, although the table shows that it can still fail.

## The attack

The limit for each path was only read, and shows no fault. The changed unit test is as strict as before.

What is left now has an expected failure, `wide_repairs_cost_a_neighbour_nothing_on_a_fifth_of_a_core`. It plays the benchmark's attacker against a simulated thread that has its core for 3 ms in every 15.
The neighbour loses 247 of 250 messages, and none with the whole core or with no attack. That is far worse than on real processes, and the difference was not traced. No further fix was tried.

## With one line

The overload rules were [replaced](../../decisions/one-line.md). Figures are from virtual time.
The line does not act in a flood, and the fair queue is unchanged. So it cannot mend this.

## Traced in virtual time

The attacker's repairs come one in each datagram, and the thread reads 205,000 a second. It sheds them all by their headers. That alone takes its whole fifth of the core, so the sockets hold 70 ms and overflow.
No rule of a thread can mend that: the neighbour's datagrams are in the same sockets. The attacker needs a socket of its own, or a filter in the kernel. There was no time for either.

**Tried.** To count the reading as the attacker's intake, which lengthens the neighbour's slices: 249 lost, against 248.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A hostile peer floods short repairs at a thread that has a fifth of its core | A neighbour loses 7% on average, and rarely half | Give a centre its own cores |
