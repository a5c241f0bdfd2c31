# D15. A crane that sends more than its thread can take gets its losses reported late

Status: fixed in part

**How it showed.** On real processes, one crane of six sent more than its centre's thread could take. 763 and 3,339 of its losses were reported over 100 ms late, where fc9a5e13 had 2.
With half of the cranes parked, five innocent ones had only 67 to 94% of their video on time. It was a regression of [the one line](../../decisions/one-line.md).

**Causes.**

1. A deferred connection's slice began by shedding what had waited too long, and that time counted. After a long turn the slice then held one packet, so its control packets queued up without end.
   Its full queue then dropped the oldest, which were those.
2. While its streams were barred, the line went on moving back, and multiplied its unused credit each time. So all of them resumed at once, every 0.7 s.
3. A step of the line did not know of the bar, and took its 60% from the neighbours.

**Fix.** [The decision](../../decisions/one-line.md#a-runaway-crane) has the parts and their figures.

**Tests.** `a_runaway_crane_gets_its_losses_reported_in_time_and_costs_its_neighbours_nothing` and `a_stream_that_never_fits_is_tried_ever_more_seldom`, in `hawser-sim/tests/stalls/main.rs`.

**Left.** If merely to read the crane's datagrams takes several times the thread, the shared sockets hold 100 ms before the pause has its effect. That costs the neighbours up to 0.3 s once, and
some runs had several hundred reports that were up to 40 ms late. It was seen only on real processes, with a debug build on under half of a core, and has no test. A first step that does not wait for the debt would gain about 50 ms.

## The first pause, timed

In four runs of [L3's script](L3-runaway-crane-is-let-back-in.md), the crane was paused after 150 to 230 ms. Each neighbour lost 30 to 210 ms of its video before that had its effect. No loss was reported late in those four.
There was no time to try an earlier first step.

[The README](../../../README.md#known-issues) lists it.

## With measured room

[The new rule](../../decisions/measured-room.md) keeps both of its tests in virtual time. The first pause still takes 100 ms or more.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| One crane suddenly sends several times what its thread can even read | Until it is paused, its neighbours miss up to 0.3 s, and some of its own losses are reported up to 40 ms late | Give each token only the `rate` that it needs |
