# X7. Replayed Initials make a relay refuse its honest connections

Status: fixed

**How it showed.** One recorded Initial of each of 16 connections is sent again, 600,000 times a second in all. The relay declared itself overloaded, and 5,356 of 6,400 messages were lost.
The same datagrams with a wrong MAC lost nothing.

**Cause.** A valid Initial was charged to its connection. So replays deferred the connection's records, and with eight connections deferred the thread took all that it queued for honest load.
Each replayed connection also had a queue of 4 MB for them.

**Fix.** An Initial is never its connection's cost, and never honest load (`relay/initials.rs`). In each turn a connection's first four are handled at once. All others share one queue of 256 KB,
which gets one slice in each turn in which the thread is not late.

**Tests.** `replays::` in `hawser-lab/tests/relay_overload` and `relay_shares`. All four fail without the fix.

**The first case** (`x7_replayed_initials.py`) now loses 0 of 6,400, and nothing is refused.

**Cost.** During such a flood, a true Initial of a replayed connection can be dropped from the queue. Its client sends another at each tick.

**What was not enough.** With a slice for the queue in every turn, the answers filled a thread that the flood itself kept 88% busy, and 4 of 16 streams lost messages.

Source files are under `crates/hawser-proto/src/`.

## The attack

A separate review ran three cases, and each showed a fault.

- **An end that listens** had X7 too. With the first case's flood it lost 5,577 and 6,175 of 6,400 messages in two runs, and none with a wrong MAC. Its valid Initials cost five hashes each, even when it had no reply left to send.
  The simulator does not count hashes, and showed no loss.
- **A true Initial at such an end** competed with the replays for 1,500 replies a second. Under 200,000 replays a second, a restarted crane was still kept out after 2.9 s in three runs of four.
- **A true Initial at a relay** competed with its own connection's replays. With a flood that takes three quarters of the thread to read, the connection had not returned to a restarted relay after 2 s.

**The fix.** A server counts the copies of each valid Initial, in a table of fixed size (`hop/replays.rs`). One that comes over 100 times a second is a replay. A relay queues it, and leaves the connection's four places to others.
An end that listens checks it only if it has a reply to spare. The table takes 64 KB for each relay thread, and 2 KB for each path that listens.
The same flood now costs an end that listens 0 of 6,400 messages, and the first case still loses none. 300 fresh runs of the swarm pass.

**Tests.** `an_end_that_listens_checks_few_of_a_flood_of_replayed_initials`, `a_restart_during_a_flood_of_replayed_initials_resumes_within_500_ms` and `a_connection_whose_initial_is_replayed_returns_to_a_relay_that_has_restarted`. Each failed first.
The fix first failed `a_flood_from_a_hundred_thousand_addresses_makes_nothing_grow`, because the relay kept its empty queue's 416 bytes. It now frees them.

**Many recordings.** A third review replayed many different recordings of one connection to an end that listens, each 80 times a second. With 400, a restarted crane was back within 500 ms in four runs of four.
With 2,000 it was in none, and it returned once the flood ended.

An Initial for an end that listens now has a date: the client's wall clock when it made its key. The end remembers the latest date of each console. An older Initial is checked and answered only from what the newest leave, and still before the replays.
One true Initial is enough to outdate every recording, also after the end that listens has restarted. No Initial is refused for its date while there are answers to spare, so the clocks need not agree.
`a_restart_during_slow_replays_of_many_initials_resumes_within_500_ms` passes now. `a_crane_whose_clock_has_gone_back_resumes_during_a_flood_of_one_replayed_initial` shows that a wrong clock is no worse than before.
It costs 8 bytes. A client whose clock has gone back behind its recordings, or an older one, has only the earlier defence.
A relay does not limit its answers, so its Initials have no date. Recordings there can only fill the thread, as any flood can. That was not played with many recordings.

That review also read `hop/replays.rs` and its callers, and found no other fault. Only a valid Initial takes a slot, and the table cannot grow.

**Second reading.** `relay_overload/main.rs` only gained hooks, and is as strict as before. The table of `docs/security.md` left out the answer that a replay costs, and now has it.

## The attack on the dates

A separate review found that the date could keep an honest end out. Its clock has gone back, and somebody repeats its newest recording 95 times a second, which is too slow for a replay.
On a path under about 550 kbit/s, that took every answer, for as long as it went on. In `a_crane_whose_clock_has_gone_back_resumes_during_slow_replays_on_a_thin_path` the crane was back within a second in none of six runs, and without dates in all six.

Now the newest Initials go first with at most half of the answers, and all compete for the others. That test passes, and so does the one with 2,000 recordings, which fails without dates.
By reading: a date is noted only after the MAC is checked, so none can be forged. One in the future leaves its own console outdated, which costs nothing while there are answers to spare.
Ends of 05bc39f0 and of this build connected on direct paths, either way round. The test that lost its `known_bug` asserts the same as before.

**Second reading** of the rule that leaves half of the answers to older dates: no fault, by reading only.
