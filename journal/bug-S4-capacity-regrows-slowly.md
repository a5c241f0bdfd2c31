# S4. After a short fall of the rate, the capacity hardly grows

Status: fixed

**How it shows.** A fall of 0.2 to 1.2 s stops a stream of lower priority for 0.5 to 0.8 s afterwards.

**Cause.** Growth is slow until 1.1 times the last measurement (`connection/path/congestion.rs`). The trains that should end that are paced at the low rate, and the higher priorities take all there is.

**Fix.** After a passing fault, the capacity grows quickly if the path carries its measured rate and no packet waits.

**Tests.** `found/S4-*`, which are the first cases.

**Limits.** A path with over 1 ms of jitter still grows slowly. In the trial, seed 770098500 still failed by 2 ms. It was not played again.

**Cost.** None was seen in the scenarios, or on 80 days at the port.

The first figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `found/` and `open/` are in `crates/hawser-sim/tests/`.
