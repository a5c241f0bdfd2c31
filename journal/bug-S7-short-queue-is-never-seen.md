# S7. A queue of 3 ms is never seen if the configured rate is too high

Status: fixed

**How it shows.** Messages of 64 KB go over a link of 85 Mbit/s, with no rate given and no fault. Nothing is delivered for 3.7 s. Video on a link of 15 Mbit/s that is configured at 100 misses 2.7% with a queue of 3 ms, 0.6% with 5 ms and 0.05% with 10 ms.

**Cause.** An overflow counts only with a queue of over 3 ms in four intervals in a row (`connection/path/congestion.rs`).

**A second cause.** With no `rate`, a message leaves in one burst. The receiver samples one packet in 4 ms, which is the burst's first. So the reports showed a queue of only 0.2 ms.

**Fix.** `connection/path/burst_limit.rs`. If four of twelve intervals lose over a quarter, and packet trains arrive at under a quarter of the configured rate, the path is paced at the rate of the trains. The limit rises only with what the link is seen to carry.

**Tests.** `found/S7-*`, and the file's unit test. Over 30 s on three seeds, 99.5% are on time, against 2.5 to 90%. The longest gap is 0.31 s, against 1.7 to 27 s.

**Limits.** The first three messages are still lost. A rate that is under four times too high, or a loss of under a quarter, sets no limit. So the video's 2.7% above is probably not mended. An attempt to build that case again missed only 0.02%, before and after, so it has no failing test.

**Cost.** A false limit spreads bursts until a faster train arrives. It is at least 1.5 times what the path delivers.

**Tried.** Lowering the capacity itself passed the file. But the capacity grew again after 10 s, and 30 s were worse than before. Without a least delivery rate, a path with a small MTU got a false limit: `mtu::a_narrow_path_that_was_left_out_is_used_as_soon_as_it_is_needed` failed. The swarm still always tells the good path's true rate.

The first figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `found/` and `open/` are in `crates/hawser-sim/tests/`.
