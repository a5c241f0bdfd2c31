# D1. A connection that a stall has deferred never catches up

Status: open

**How it shows.** On a thread that is three quarters full, stalls of 30 ms cost 1.11%, though they make no message late on the fibre. Stalls of 10 ms in every 40 give 424 late loss reports.
On real processes, 32 cranes on one thread missed up to 27% with those stalls, and 16 cranes missed nothing.

**Cause.** A deferred connection gets 150 µs in a turn (`endpoint/turn.rs`), while the others may use 1.15 ms (`fair_queue.rs`). In long turns an honest one needs more.
So its queue grows without end, with its marks in it, and it is then paused as starved.

**Lead.** Give it the same slice as the others. In a trial the first test then missed nothing, and no report was late. `hawser bench neighbours` showed no cost.
That is no cure. A receiver's stall makes its reports late, which a sender takes for a cut (`with_failures` in `connection/schedule/ratios.rs`). So the wire ratio rises from 2.9 to 3.5 or more, just when the receiver is behind.
With the trial fixes of D1 to D3, D5 to D7 and D9 together, a busy receiver's video still missed 16 to 19% on real processes, against 24 to 29%. Its commands missed *more*: 0.21 to 0.28%, against 0.07%. This needs a better design, and not more thresholds.

**Tests,** expected to fail: `a_deferred_connection_catches_up_after_a_stall`, `a_deferred_connection_reports_its_losses_in_time`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`.
