# D9. An overloaded relay bars an honest urgent stream

Status: open

**How it shows.** Five of six streams of 333 commands a second deliver 0 to 4% through that relay. That is a third of its allowance.

**Cause.** The sender goes on repeating each command, whatever the allowance. And `relay/urgency.rs` bars a connection even while it is carried whole, before its sender knows of any limit.

**Lead.** On an *only urgent* path, the sender cuts its repeats to fit 1.6 Mbit/s, and the relay bars only a connection that it has told. In a trial all had 99.9%, with fewer repeats above 200 commands a second. The trial fix of K1 undoes it.

**Test,** expected to fail: `an_urgent_stream_is_not_barred_for_its_own_repeats`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`.
