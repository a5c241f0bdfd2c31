# O9. An overloaded receiver loses commands of high priority, and reports losses late

Status: fixed in part

**How it showed** (at 2b92335). On real processes 2.8% of the commands missed, and 27% of one crane's. 305 losses were reported late, by up to 272 ms. In the test, a receiver with half of its core misses 1.7% of the commands.
That run reports in time; the second test of D1 shows the late reports.

**Cause.** Commands wait behind bulk in the sockets, and miss once that wait passes 50 ms. The thread got there again and again, since it kept relapsing ([D6](bug-D6-overloaded-receiver-keeps-nothing-whole.md)).
And a pause had no effect for a round trip plus the backlog, while the wait went on growing. The late reports were [D1](bug-D1-deferred-connection-never-catches-up.md).

**Fix.** Those two, and a receiver no longer decodes a stream that it has paused (`connection/receive.rs`). Its packets are still authenticated and counted as arrived, so its sender sees no loss on the paths.
In the first test, five seeds of six now miss no command, and one misses 0.11%. They missed 1.7 and 0.7%.

**Tests.** `an_overloaded_receiver_keeps_the_commands_of_high_priority`. `a_receiver_saves_its_commands_within_300_ms_of_an_overload` fails without the new rule. It has little margin: other seeds miss up to 0.5%.

**Real processes.** The outside check's `overload-receiving` was played once, beside the code before these fixes, on a machine with over twice as many busy threads as cores. So this shows only a direction.
Commands missed 3.6% against 38%, and 29,000 losses were reported late against 603,000. No video was whole in either, and safety held.
**After the peak it was worse:** 40% of the commands and 72% of the video missed, against 13 and 38%. The checker itself stalled more in that run. It must be played again on idle cores.

**Cost.** The messages of a paused stream that were already on their way are lost too.

**Still open.** Commands still share the sockets' queues with bulk. In the first 2 s at twice its capacity, a receiver misses 3% of them, nearly all in the first 0.3 s. At four times, it misses a third in 1.5 s, and reports a few losses late.
Expected to fail: `a_receiver_keeps_the_commands_from_the_start_of_an_overload`.

**Tried.**

| rule | outcome |
| --- | --- |
| Never shed a slow stream's packets | no difference |
| A full thread sheds after 30 ms, and not 50 | no command missed from 0.3 s on. But senders take it for loss, and with half a core some seeds kept nothing whole |
| A full thread counts bulk that has waited 30 ms, and does not decode it | 15% missed in place of 34% at four times its capacity; no better at twice, and fewer streams whole |

A separate queue for a deferred connection's urgent packets was not tried. They share the path's packet numbers with the bulk, which would then count as lost. And in these runs the queue was in the sockets.
A cure needs a socket or a trunk of their own for urgent streams and control packets, or reports that tell the receiver's own drops from the path's.

Source files are under `crates/hawser-proto/src/`. Figures are from the simulator, unless they say otherwise.

## The attack

`overload-receiving` was played four times with the fix. **Nothing was missed after the peak,** so the 40% above did not come again. In the peak the case still fails, with the fix as without.
On five cores its cranes and relays are overloaded before its centre, so it shows no gain or loss. See [the record](promise-checks.md#2027-01-05-stalls-and-overloads-at-6e9d903).
