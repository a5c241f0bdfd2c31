# O9. An overloaded receiver loses commands of high priority, and reports losses late

Status: open

**How it shows.** On real processes 2.8% of the commands missed, and 27% of one crane's. 305 losses were reported late, by up to 272 ms. In the test, a receiver with half of its core misses 1.7% of the commands.
That run reports in time; the second test of D1 shows the late reports.

**Cause.** Suspected, and not traced: a deferred connection's datagrams wait in one queue, whatever their priority and kind (`fair_queue.rs`).

**Lead.** Marks and urgent packets must not wait behind bulk. It has not been tried.

**Test,** expected to fail: `an_overloaded_receiver_keeps_the_commands_of_high_priority`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`.
