# D10. Idle peers wake together and keep a thread overloaded

Status: fixed in part

**How it showed.** `many_peers.rs` has 4,000 peers on one endpoint. After a stall of 6 s, or on a shared core, the same streams got nothing for tens of seconds.
2b92335 did that too: see [the comparison](../../decisions/test-isolation.md).

**In virtual time.** 200 peers have one clean direct path to one receiving thread, a `keep_alive` of 5 s and a deadline of 300 ms. Ten of them send ten messages a second, and the rest are idle.
The thread's costs are multiplied, so that they stand for more peers. All runs have one seed. The times vary with the start of the stall: at 50 times, one that began 4 s earlier cost 6 s.

| costs | with no stall | after a stall of 6 s, all ten get nothing for |
| --- | --- | --- |
| 40 times | all deliver in each second | 1 s |
| 50 times | the same | 10 s |
| 60 times | the same | 23 s |
| 70 times | the same | all 30 s that were played |
| 80 and 90 times | all stop after about 4 s, and do not come back | all 30 s |

**Cause.** A call keeps both ends awake, and an awake end promises a control packet in every tick. A thread with thousands of awake connections cannot keep that promise: its turns took 80 to 100 ms, and a packet is overdue after 70.
So each peer missed it again, and called again. Its own input waited 800 ms in a full socket, so it missed all 200 peers too. A pause of streams cannot end that, since idle peers have none to pause.

**Fix.** While either end's thread is full, ends that would otherwise be idle give each other a whole keep-alive before they call (`Session::overdue_at`). Control packets already say that a thread is full.
So one answer ends a peer's calls, and both go idle. A connection whose last message was under 500 ms past its deadline when its peer was last heard calls as before.

**Cost.** For such an unused connection on a full thread, a dead peer is found only after its `keep_alive`, as on an idle one. A full thread that has read a peer's last packets too late says `link_down`, and learns better only at the next keep-alive.
The peers that have woken still take their 340 ms to go idle, and what they send must be read. So at 90 times the ten get nothing for about 5 s after the stall. At 120 times, keep-alives that come together cost them about 4 s with no stall, and that ends too.

**Tried,** only to find the cause:

| change | nothing is delivered, at 50, 60 and 70 times |
| --- | --- |
| A thread sheds no stale data (`SHED_AFTER`) | 11 s, 16 s, and all 30 s |
| A search retries once a second (`RETRY_INTERVAL`) | 3 s, 25 s, and all 30 s |
| That, and it calls for only 20 ms (`CALL_FOR`) | 1 s, 18 s, and all 30 s |

So shedding is not the cause, and a slower search alone is not the fix.

**Tests.** `a_thread_with_thousands_of_idle_peers_recovers_from_a_long_stall` is the first case, at 60 times, unchanged. `idle_peers_do_not_keep_a_slow_thread_overloaded` is at 90 times.
`only_an_unused_connection_gives_a_full_thread_a_keep_alive` is for the limits of the rule.

`many_peers` passed once with the fix, in 28 s, at a load of about 190 on 22 cores. It was not played beside the old code.

**What it does not show.** It has the symptom of `many_peers.rs`, but nothing proves that the cause is the same. Its senders are processes of their own, which take no time and share no trunk.
With both ends on threads, the 200 recovered within a second at 100 times, and needed 4 s at 200 times. 4,000 simulated peers at the usual costs recovered within a second. 2b92335 was not played in virtual time.

Source files are under `crates/hawser-proto/src/`.

## The attack

**Found, and mended.** The fix put off the call, but went on counting the peer's silence. If the packets that announce idleness were lost or late, a live peer was dead for up to a keep-alive.
That was more than a false `link_down`: `takeover_after` counts the same silence, so by reading, a standby could have taken a crane from a live, idle console.
Now each control packet decides whether its sender is excused (`Liveness::excuse`), and an excused peer's silence counts from the call, as an idle one's does. A stale packet excuses no silence, and a crane with `takeover_after` always calls after one.

**Tests.** `a_peer_that_is_not_called_because_a_thread_is_full_is_not_taken_for_dead` and `a_crane_calls_its_controller_after_stale_packets_whichever_thread_is_full` failed before that. They look at the silence, and play no standby.
`a_dead_peer_of_a_full_thread_is_found_as_soon_as_an_idle_one` holds the other limit. The first case's test is as strict as before: its helper only gained parameters.

**Not run:** a restart beside a full thread. By reading it takes the same steps as on an idle connection. Nor was any of this played on real processes.

## A last reading

By a separate review, which ran nothing.

The excuse for a full thread's peer shows no fault. It can only lengthen the silence before a takeover, so it lets no standby replace a live end. It ends with the next new control packet.

## On a shared core

`many_peers` timed out twice in CI, at a load of 120 to 170. Traces of real processes showed one thread whose input waited 2 to 6 s, with hundreds of idle connections awake.
Their peers seemed missing, and the time for missing peers counts as spare. So the thread was under 90% busy, did not count as full, and the fix above was off.

Three rules changed. A *swamped* thread (`Load::is_swamped`) counts as full. It reads up to 32 batches of its backlog in a turn. And a sparse stream's sources are no longer shed after 50 ms, but only after their deadline.

Four copies of each ran side by side, at a load of 130 to 170 on 22 cores. Before, all four timed out, after 48 to 80 s. After, two passed, and two timed out after 99 and 127 s. The build from before this round of fixes also timed out in such a trial.
**So this is better, and not cured.** In the stalls that remained in trials, a thread had about 70 busy connections and too little of a core for them. Their streams are too slow to be paused.

Tests: `a_swamped_thread_is_full_although_its_time_for_missing_peers_counts_as_spare` and `a_swamped_thread_reads_on_while_its_datagrams_are_old_unless_it_is_flooded`. The rule for sparse streams has no test of its own. No port days or swarm were played.

## A last reading

By reading only, a separate review found no wrong data, lost number, panic or hang in e49cb26a, and a fast stream cannot stay sparse, since its sources are counted before they are shed. But many sparse streams with long deadlines can now be neither paused nor shed early, so other streams' commands and marks can wait behind them, and a swamped thread's own messages wait for up to 32 batches of each socket.

## With the default keep-alive

**How it showed.** In `stalls-idle-crowded` of `tests/faults`, 400 idle peers share a centre that has half of a core. It never resumed, and 1,968 messages had no number at its end.
A full thread could also say `link_down` of a live, idle peer for a whole keep-alive.

**Cause.** The first fix waits one keep-alive before a call. With the default of 100 ms that is no longer than before, so it did nothing. On a slow core the keep-alives alone took 70% of the thread.
Once it was late, both ends called and woke each other, and the cranes also opened new trunks. That is three to five times the traffic, so the thread stayed late.

**Fix,** for a connection with no recent message. Nothing changes on the wire. [The protocol](../../../docs/protocol.md#12-idle-connections) has the rules.

- Beside a busy thread, a call wakes neither end, and gets one packet as its answer. Calls are then cheap, so a thread that has read stale packets calls at once. That ends the false `link_down` in a round trip.
- A full thread's keep-alive is at least 500 ms, and its peers follow.
- A thread whose input is late counts as full at once, so the old calls that it reads after a stall wake nothing.

**Tests.** `idle_peers_let_a_thread_recover_from_a_stall`: as a scenario, 05bc39f0 misses 28% and all. `a_full_thread_that_has_read_stale_packets_does_not_say_that_a_live_link_is_down` was an expected failure.
Three more in `connection/tests.rs` are for the single rules, and were not run without them. The third rule has no test of its own.

**Real processes,** in the order of the runs. The cores' speed varied by a factor of two. All cases still count as broken, for the resuming or for losses that are reported late after the stall.

| build | case | resumes after | misses from 1.12 s on | alarms |
| --- | --- | --- | --- | --- |
| fdb36bb2 | `stalls-idle-peers`; `-crowded` | 2.5 s; never | 34%; all | 407; 223 |
| the first and third rule | the same, slow core | 0.8 s; never | none; all | 0; 403 |
| the same again | `-crowded`, slow core | over 4 s | not noted | 412 |
| all three | `-crowded`, fast core | 1.1 s | none | 0 |
| 05bc39f0 | `-crowded`, fast core | 1.6 s | 4% of the commands | 408 |
| all three | `stalls-idle-peers`; `-crowded` | in time; 1.1 s | none | 0 |
| the same again | the same | in time; 1.3 s | none; 4% | 0 |
| with the fixes of D3 | `-crowded` | 1.2 s | 2% of one stream | 0 |

No run with all three rules met a core as slow as that of the first rows. Only the simulator shows that case.

**Cost.** While a thread is full, an idle connection finds a dead or restarted peer up to 400 ms later. A thread that is over 90% busy calls every 60 ms, and not 20.

**Tried.** To leave a thread's own wait out of a packet's staleness avoids the false `link_down` altogether. But then a message that is lost in a long stall gets none either, which is a promise.

**Still open.** After a stall the thread reads, and answers, all that its peers have sent meanwhile. That took 1 s on half a core. Expected to fail: `a_thread_with_many_idle_peers_resumes_within_500_ms_of_a_stall`.
A lead, not tried: to drop unread the Initials and hop reports that have waited for seconds.

## The attack on that fix

By a separate review, in virtual time only. A trial build made one end of each unused connection say *high*, *full*, or *full* and *light* in turns.
It played `idle.rs`, and with *full* also `consoles`, `pools.rs`, `rivals.rs` and `closing.rs`. Takes and takeovers held.
In silences on lossy paths, one first message of about 38,000 was missed. A dead relay cost at most 110 ms of messages, as on a light thread.

**Found: any full thread broke the limits for idle connections.** A dead peer took 630 ms, where 332 are allowed, and a listener's restart over 500 ms. But slower keep-alives do not help a thread that video fills.
Now only a *crowded* thread slows them: one for which a step for each connection takes 0.5 ms. `a_thread_that_video_fills_finds_its_dead_idle_peers_within_their_keep_alive` had 680 ms without that, and now has 270.
On a crowded thread it stays open: `a_crowded_thread_finds_a_dead_idle_peer_within_the_configured_keep_alive` is expected to fail. The late restart has the same cause, and no test of its own.

**Found: a false `link_down` on a single path.** At 60 ms, only two calls fit before it. With 2% of loss that showed three times, and never on a light thread.
On its last usable path an end now calls every 20 ms until the link is down, and the same runs show none. `two_lost_calls_on_the_only_path_do_not_take_a_full_thread_for_dead` fails without that.
An end that leaves the slow keep-alive before its peer caused none.

**Second reading of the tests.** The existing ones only lost `known_bug` or gained an argument, and are as strict. But `idle_peers.rs` was **not as strict** as the draft that it replaced: 50 peers, 64 times the costs, and a stall of 200 ms.
The draft's text was not kept, so it was written again from those figures. It fails on three seeds of three: nothing is delivered for 1.4 to 1.5 s after the stall, and for 4 s after the start. Both are now expected failures in that file.

**Tried.** Not to answer a call that had waited since before the last tick. The draft's case was no better, and the long stall was worse.

**By reading, not mended.** A relay learns of the slower tick only with the next hop report. Until then one lost keep-alive can make it say that the peer is absent.

**Second reading** of the rule for crowded threads, and of the calls on a last path: no fault, by reading only.

## With paced recovery

[A rush](../../decisions/paced-recovery.md) now paces such calls, also in a new session. The three expected failures in `idle_peers.rs` have about 91%, 65% and 71% on time. So they still fail.

## With one line

The overload rules were [replaced](../../decisions/one-line.md). Figures are from virtual time.
A swamped thread no longer reads 32 batches in a turn. The live stream now misses nothing from 2 s after the start, where it missed 39%. After the two stalls it has 93% and 73 to 94% on time, about as before. To treat the thread as swamped sooner was worse: 80% and 47%.

## Requests that a stall has held up

**Cause,** from a count of each window's input. After a stall of 200 ms, the thread of 50 idle peers read about 2,000 Initials, 1,700 initiations and 800 hop reports, and answered each. That made the next ones wait for 0.9 s.

**Fix, in part.** For a second after a stall, a listener drops Initials, Attaches and hop reports that have waited for over 100 ms, as a relay does. It does so in the fair queue too: at the sockets alone, the second case below gained nothing.

| on time from 500 ms after the stall | before | now |
| --- | --- | --- |
| `a_thread_with_many_idle_peers_resumes_within_500_ms_of_a_stall`, which now passes | 93% | 100% |
| `a_thread_that_its_idle_peers_nearly_fill_resumes_within_500_ms_of_a_short_stall` | 57 to 83% | 94 to 100% |

**Tried.** To drop old initiations too gave 98.7 to 100%. It was left out, since they carry takes and releases.

**Left.** The second case, and the late `link_down` on a crowded thread. It was not played on real processes.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| Idle peers nearly fill a thread, and it stalls | Streams can need over 0.5 s to resume, and losses are reported late. On half of a slow core, they cost live streams most of their messages | Use more `threads`, or a longer `keep_alive` |
| A thread with a hundred connections is full | An idle one says `link_down` up to 400 ms late | Use more `threads` |
