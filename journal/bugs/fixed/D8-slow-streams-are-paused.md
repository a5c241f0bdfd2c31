# D8. Slow streams are paused, in both directions

Status: fixed

**How it showed** (at 2b92335). `docs/runtime.md` promises that no stream with under 100 packets a second is paused. But 50 commands a second at the default priority, against the video's direction, lose 52% at twice a receiver's capacity.

**Cause.** The rate that is compared is that of a whole priority on a connection. `connection/pause.rs` then pauses all its streams and all lower ones, both ways.

**Fix.** Each stream has a leaky bucket of its own packets (`connection/stream/pace.rs`). Within a paused priority, only those are paused that are over a second ahead of 100 packets a second.
One that becomes fast later is paused then. The 52% are now none.

**Tests.** `an_overloaded_receiver_keeps_slow_streams_that_go_the_other_way`, which was also the first case; `an_overloaded_receiver_keeps_slow_streams_of_normal_priority`; and those of `pace.rs`.

**Cost.** Many slow streams cannot be shed, however much they are together. A stream that was paused for one burst stays paused as long as its priority does.

Source files are under `crates/hawser-proto/src/`. Figures are from the simulator, unless they say otherwise.

## The attack

By reading only, and nothing was found. A stream of 100 packets a second or more could lose its high priority: see [O5](../open/O5-hostile-cranes-take-a-thread.md#the-attack).
