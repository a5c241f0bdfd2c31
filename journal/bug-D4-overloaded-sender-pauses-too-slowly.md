# D4. An overloaded sender needs seconds to pause enough

Status: open

**How it shows.** At 3.5 times its capacity it pauses only 12% in each step. It needs 3 s, and loses 13% of the commands in seconds 1 to 3.

**Cause.** A sender sheds old messages cheaply, so its wait does not grow, and `excess` in `endpoint/overload.rs` is zero. Its intervals are as long as its turns, 100 ms, but count as 25 (`endpoint/load.rs`).

**Lead.** Size the step by the share that is missed, and count a long interval as several. In a trial no command was lost from 1 s on. Real processes at five times the capacity still lost 23 to 39%.
The trial breaks `a_sender_that_is_always_busy_recovers_too`, by taking 1.3 s to recover. That test passes today only because its overload ends before the slow steps do, so the recovery must be mended too.

**Test,** expected to fail: `a_sender_that_sheds_saves_its_commands_within_a_second`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`.
