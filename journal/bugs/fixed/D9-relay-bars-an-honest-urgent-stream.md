# D9. An overloaded relay bars an honest urgent stream

Status: fixed

**How it showed.** Five of six streams of 333 commands a second delivered 0 to 4% through that relay. That is a third of its allowance.

**Cause.** The sender went on repeating each command, whatever the allowance. And `relay/urgency.rs` barred a connection even while it was carried whole, before its sender knew of any limit.

**Fix.** On an *only urgent* path, the sender cuts its repeats and repairs, so that all its urgent streams take three quarters of the allowance. That is the last step of the allocation, so no other rule can add to it.
The relay bars nobody while it carries the connection whole, or for 300 ms after that, and starts the limit with no debt.

**Tests.** `an_urgent_stream_is_not_barred_for_its_own_repeats` is the first case, and all six streams now have 99.9%. `an_end_is_barred_only_once_it_has_had_time_to_hear_of_the_limit` has the relay's rules.

**Cost.** Above about 190 short messages a second, an urgent stream has fewer repeats on that path while the overload lasts. One whose sources alone exceed the allowance is still barred.

Source files are under `crates/hawser-proto/src/`.

## The attack

A separate review covered the fix, and found no fault. Sudden bursts were not played. The first case's test lost only its `known_bug` wrapper, and is as strict as before.
