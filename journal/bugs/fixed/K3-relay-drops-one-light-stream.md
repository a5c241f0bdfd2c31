# K3. A relay that drops one light stream is worse than its cut

Status: fixed

**How it showed.** The stream missed 0.24%, where the cut of that path cost it 0.014%, and no alarm was raised. K2's sweep found worse: **on two paths it missed 97%.**

**The causes.** The other streams' packets hid the loss. And the second path had staggered copies, each of which needs an older symbol. With nothing from the first path, one loss left all later copies unsolved.

**The fix.**

- The receiver's Tally counts the stream's packets on each path. The sender adds up what the stream loses beyond the path's loss rate (`connection/stream/singled_out.rs`).
  At a proof, that stream gets K2's plan for 60 s.
- A stream that is under half of the traffic and a tenth of the path has no staggered copies, which bounds the cost until the proof.
- After 5 s the sender raises `stream_dropped`, unless the path is congested, has lost 10% of its other packets meanwhile, or another path drops the stream too.
  Without the second condition, seed 14 of `a_swarm_passes` raised it on a thin honest path. The alert is `HawserStreamDropped`.

**The tests** are in `adversity/liars/droppers.rs`. They fail without the count, the 60 s, the rule about staggered copies, or the check of the other paths. The check for congestion has no test.
The first case, now `found/k3-relay-drops-one-stream.toml`, passes. In K2's sweep no liar of this kind is worse than its cut. Five runs of 30 s, with three streams on two honest radios, gave no false proof.

**The cost.** A Tally has two more bytes for each path, if its writer receives several streams over several paths. An older peer ignores them, and a sender learns nothing from an older receiver.
Each path keeps 1 KiB of counts. Until the proof, which takes a few lost packets and about a quarter of a second, the stream loses what the other paths do.

**Not taken.** The trial always sent a light stream as if the quickest path were cut. That gives no alarm, and does nothing for a stream that is a third of the traffic.

Source files are under `crates/hawser-proto/src/`.

## The attack

A separate review found four faults, and mended them.

- **A receiver that was behind got a sound relay blamed.** What it sheds counts as arrived for the path (D1), but did not for the stream. Now it does, and a stream is never charged with more losses than the path has had,
  which covers a socket's overflow. Tests: `a_receiver_that_is_behind_gets_no_relay_blamed`, which failed before, and two in `singled_out.rs`.
- **A relay that delayed one stream by 80 ms was not found out,** since late packets counted for the stream. Now they count as they do for the path. Test: `a_relay_that_delays_one_stream_is_found_out_like_one_that_drops_it`. Before, it had no alarm.
- **A dropping 5G raised no alarm in 8 s,** since each fade of its other packets started the wait again. Their loss is now taken over the whole time. Test: `a_relay_that_drops_one_stream_raises_an_alarm`.
- **Video beside a larger transfer lost its staggered copies,** and missed 70 messages against 20 (mean of 12 seeds). That rule is now only for light streams, and the video misses 22. Test: `reported/transfer-faster-than-the-radios.toml`.

*By reading,* false counts from a hostile peer change only its own streams' plans, which false reports could do already, and cannot overflow. Filler is counted at both ends.
Not tried: a delay of one stream that is too short to count as a loss but too long for a radio's slack, a policer on real processes, and the fuzzers.

## A last reading

By a separate review, which ran nothing.

The rules for what a receiver sheds show no fault. A peer's counts wrap or saturate, and cannot make a limit negative or not a number.
