# S4. After a short fall of the rate, the capacity hardly grows

Status: fixed

**How it shows.** A fall of 0.2 to 1.2 s stops a stream of lower priority for 0.5 to 0.8 s afterwards.

**Cause.** Growth is slow until 1.1 times the last measurement (`connection/path/congestion.rs`). The trains that should end that are paced at the low rate, and the higher priorities take all there is.

**Fix.** After a passing fault, the capacity grows quickly if the path carries its measured rate and no packet waits.

**Tests.** `found/S4-*`, which are the first cases.

**Limits.** With over 1 ms of jitter this rule does not apply. There the trains end congestion: see [S3](S3-longer-route-taken-for-a-queue.md). Seed 770098500 failed by 2 ms until then, and passes now.

**Cost.** None was seen in the scenarios, or on 80 days at the port.

The first figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `found/` and `open/` are in `crates/hawser-sim/tests/`.

## The attack

A separate review played 60 falls from 30 Mbit/s to between 0.5 and 4, for 0.2 to 4 s, with two priorities and 0 to 4 ms of jitter. None stalled for 500 ms, with or without the fix, so these runs cannot show its gain.
They do show its limit. With jitter, the stream of lower priority had 65.0% on time in the short falls, against 64.6% at 2b92335. With S3's rule for trains it has 69.5%. Without jitter all three have 69.3 to 69.6%.
Seed 770098500 still stalled for 502 ms before that rule. No run showed that the quick growth does harm.
