# S4. After a short fall of the rate, the capacity hardly grows

Status: open

**How it shows.** A fall of 0.2 to 1.2 s stops a stream of lower priority for 0.5 to 0.8 s afterwards.

**Cause.** Growth is slow until 1.1 times the last measurement (`connection/path/congestion.rs`). The trains that should end that are paced at the low rate, and the higher priorities take all there is.

**Lead.** After a passing fault, let a path grow quickly if it carries its measured rate with no packet waiting. A trial mends both files, but not seed 770098500, which fails by 2 ms.

**Tests,** expected to fail: `open/S4-*`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `open/` is in `crates/hawser-sim/tests/`.
