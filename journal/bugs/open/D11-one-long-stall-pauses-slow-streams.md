# D11. One long stall makes a receiver with many slow streams pause them

Status: fixed in part

**How it showed.** In `scripts/lab-200-cranes HAWSER cranes-paused`, one process receives 200 streams of 200 messages a second, and uses 1.3 cores. It was stopped once, for 1 s.
It then raised `overloaded` for 115 connections, and the last stream came back 1.5 s after the stall. P26 allows 500 ms, and P34 says that one stall pauses nothing. Nothing was wrong or silently late.

**In virtual time.** One thread receives 100 such streams, and stands still once for 1 s. Its costs are multiplied. With no stall, the last three rows miss under 0.001% and raise no alarm; the first was not played so.

| costs | connections with the alarm | longest gap, with the stall's 1 s |
| --- | --- | --- |
| 3 times | 0 | 1.2 s |
| 3.5 times | 16 | 1.2 s |
| 4 times | 64 | 2.7 s |
| 4.5 times | 74 | 4 s, to the end of the run |

2b92335 has the bug too: at 4 times, 78 alarms and a gap of 2.7 s.

**What is known of the cause.** The senders take the silence for a cut, and send more. At 4 times the whole run has a wire ratio of 5.3 against 4.3, and the sockets overflow by 152,000 datagrams.
So the thread wakes to full sockets and more traffic than before. [D2](../fixed/D2-passing-stall-pauses-streams.md) excuses a stall for only 400 ms, and the likely cause is that this backlog lasts longer. That was not proved.
D2 is about short stalls that repeat, and [D10](D10-idle-peers-keep-a-thread-overloaded.md) about peers with no messages.

**Fix.** That of [D1](D1-deferred-connection-never-catches-up.md#the-second-fix): the receiver passes over what the stall has made late, and does not report its own drops as loss.

**Test.** `many_slow_streams_are_whole_again_500_ms_after_a_long_stall` failed before, and now has no alarm and no miss from 500 ms after the stall.

**Still open.** With a draft of that fix, the first case had a longest gap of 1,961 ms with the stall's second, where 1,500 are allowed. It was played once, on a machine that was overloaded apart from its ten cores. The cause of the rest is not known, and no test shows it.

## The attack on the fix

See [D1](D1-deferred-connection-never-catches-up.md#the-attack-on-the-second-fix). The first case was not played again.

## The first case again

With the later fixes of [D2](../fixed/D2-passing-stall-pauses-streams.md#a-nearly-full-thread) and D10, `cranes-paused` held. That is one run, on fast cores, and no older build was played beside it.

## The attack: it no longer happens in virtual time

A separate review played the test's case with 145, 150 and 154 streams. With no stall that thread carries 154, and pauses at 160. None raised an alarm, or missed a message from 500 ms after the stall.
So no expected failure can be written. One run on real processes is too few to call it fixed.

## With one line

The overload rules were [replaced](../../decisions/one-line.md). Figures are from virtual time.
Two drafts brought it back in virtual time: one took the long catching up for a standing queue, and one the sockets' drops for an overload. Both are mended. It was not played again on real processes.

## Since then

There was no time to play `cranes-paused` again. Its test in virtual time still passes, so it has no expected failure.
Only `scripts/lab-200-cranes target/release/hawser cranes-paused` has shown the rest, and that needs ten idle cores.

[The README](../../../README.md#known-issues) lists it.

## With measured room

[The new rule](../../decisions/measured-room.md) does not judge the input that has come in a stall of over 50 ms. The lab's case was not played again.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A receiver of 200 slow streams stalls for a second | It can need another second to resume them all | Give a centre its own cores |
