# O10. Other slow returns

Status: open

**How it shows.** Five cases were known, and all were played again.

| case | result |
| --- | --- |
| A long round trip | A receiver's restart takes 462 ms with a round trip of 100 ms, and 527 ms with 110. With no relay, 90 ms give 517 ms |
| A peer that was dead for over 10 s | With no relay and a `keep_alive` of 1 s, it is found within 500 ms after 3 s, but not after 15 s |
| A hand-over on the microwave alone | About 246 ms. With 5 or 10% lost in bursts, 2 of 630 took over 300 ms, at worst 314. The test has one fade of 50 ms, so that it does not rest on chance |
| A restarted relay took 795 to 885 ms in 0.1, and "some would pass the second" | Not shown: in 20 restarts on the radios, all 64 streams were back within a second |
| A hop that is blocked for seconds "probably drains late" | Not shown: after 1 or 3 s at 0.01 or 0.35 Mbit/s, with a queue of up to 3 s, delivery resumed within 500 ms |

**Cause.** A restart takes 45 ms to notice and four or five round trips. After 10 s an idle end stops its search (`RETRY_FOR` in `connection/search.rs`). A hand-over takes three round trips, which are 240 of its 300 ms, so one burst can cost the limit.

**Lead.** The 45 ms and `RETRY_FOR` are our own timers, and a longer search costs a centre with many dead cranes. The rest needs a handshake with fewer round trips. Nothing has been tried.

**Tests,** expected to fail: `open/O10-*`, `an_idle_end_finds_a_peer_that_was_dead_for_long_within_500_ms`, `a_command_moves_both_streams_within_300_ms_on_the_microwave_alone`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `open/` is in `crates/hawser-sim/tests/`.
