# O13. Cranes that wake from a pause cost their neighbours messages

Status: open

**How it shows.** On real processes, in 4 of 5 runs of the outside check's case `blackouts`, two of eight cranes lost up to 70 ms of what they sent as the other six woke. The losses were numbered.

**Cause.** Not diagnosed. All processes shared one machine, so the six may simply have taken the processors.
Eight cranes were simulated with one thread at their centre, at one, three and six times the usual costs. The two that were not paused lost nothing of what they sent. At six times, one lost 392 of the messages that the centre sent.

**Lead.** Run that case with the waking cranes on other cores than the rest.

No test shows it: it did not happen in virtual time, and on real processes only in some runs.

The figures are of 2b92335.

## The lead was right, as far as it was played

The kernel's `schedstat` gave the time for which each process waited for a core, in the worst 100 ms after the six woke. The build was 99ec7fc5.

| the six cranes run on | the centre waited | runs in which the two others lost messages then |
| --- | --- | --- |
| the three cores of all the other nodes, as in the case | 51, 79 and 65 ms | not judged: these runs were cut short |
| five other cores | 3 to 6 ms, in six runs | none of the three whole runs |

Each of the six needs 10 to 70 ms of a core to empty its sockets. So in the case itself the centre stands still for about as long as the losses last, and no fault of the centre's was found.
With a draft of [D1's second fix](D1-deferred-connection-never-catches-up.md#the-second-fix), the unchanged case lost nothing there in four runs of four. That is too few to call it fixed.

A separate review found no way to an expected failure, by reading. Simulated processes do not compete for cores, and a stall of 79 ms that is put in by hand must cost messages with a deadline of 60.

## With one line

The overload rules were [replaced](../../decisions/one-line.md). Figures are from virtual time.
It was not played again. No rule of one thread can give it the core that the waking cranes take.

## Since then

There was no time to play it again. The case is `sudo taskset -c 0-2 tests/system/run --timed blackouts`.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| Cranes share their centre's cores, and wake from a pause | Others lose up to 70 ms of messages | Give a centre its own cores |
