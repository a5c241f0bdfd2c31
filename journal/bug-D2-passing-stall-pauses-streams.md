# D2. A passing stall pauses streams, which costs more than the stall

Status: open

**How it shows.** With one stall of 80 ms in each second, a receiver misses 10.75%, against 7.27% with no pauses. A sender with stalls of 10 ms in every 40 pauses five times and misses 0.64%, against nothing.
On real processes a centre that was 65% busy paused video for 972 ms.

**Cause.** `endpoint/overload.rs` acts after 100 ms of growth, or 200 ms above 15 ms, and does not ask whether any message is missed. A pause then lasts 400 ms or more, and takes up to 60% of the streams.

**Lead.** Within 300 ms of a stall, pause only after 400 ms behind, and only if messages are missed. A trial of that passes the tests, but only together with the fix of D1, and meets a lasting overload 300 ms later.
On real processes it was not enough: see [D1](bug-D1-deferred-connection-never-catches-up.md).

**Tests,** expected to fail: `a_stall_in_each_second_pauses_nothing`, `short_stalls_that_cost_no_message_pause_nothing`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`.
