# K3. A relay that drops one light stream is worse than its cut

Status: fixed

**How it showed.** The stream missed 0.24%, where the cut of that path cost it 0.014%, and no alarm was raised. K2's sweep found worse: **on two paths it missed 97%.**

**The causes.** The other streams' packets hid the loss. And the second path had staggered copies, each of which needs an older symbol. With nothing from the first path, one loss left all later copies unsolved.

**The fix.**

- The receiver's Tally counts the stream's packets on each path. The sender adds up what the stream loses beyond the path's loss rate (`connection/stream/singled_out.rs`).
  At a proof, that stream gets K2's plan for 60 s.
- A stream that is under half of the traffic has no staggered copies, which bounds the cost until the proof.
- After 5 s the sender raises `stream_dropped`, unless the path is congested, loses 10% of its other packets, or another path drops the stream too.
  Without the second condition, seed 14 of `a_swarm_passes` raised it on a thin honest path. The alert is `HawserStreamDropped`.

**The tests** are in `adversity/liars/droppers.rs`. They fail without the count, the 60 s, the rule about staggered copies, or the check of the other paths. The check for congestion has no test.
The first case, now `found/k3-relay-drops-one-stream.toml`, passes. In K2's sweep no liar of this kind is worse than its cut. Five runs of 30 s, with three streams on two honest radios, gave no false proof.

**The cost.** A Tally has two more bytes for each path, if its writer receives several streams over several paths. An older peer ignores them, and a sender learns nothing from an older receiver.
Each path keeps 1 KiB of counts. Until the proof, which takes a few lost packets and about a quarter of a second, the stream loses what the other paths do.

**Not taken.** The trial always sent a light stream as if the quickest path were cut. That gives no alarm, and does nothing for a stream that is a third of the traffic.

Source files are under `crates/hawser-proto/src/`.
