# F3. On a slow path, a rate that has failed twice is approached quickly

Status: open

**How it shows.** After congestion has come back, the repair limit should need over 5 s to reach the rate that failed. At 10 Mbit/s it needs 2.5 s.
So repairs build a short queue on a slow link more often than was meant. No promise is known to depend on this.

**Cause.** Since 3f11e8f the limit grows by 600 kbit/s in a second, and by at most 12%, so that all who share a link grow alike (`path/repair_limit.rs`).
Below 18 Mbit/s that is too quick. The same commit left only 20 Mbit/s in the test.

**Test.** The strict test is back, for rates from 100 bit/s to 100 Mbit/s. Those under 20 Mbit/s are in `a_low_rate_that_has_failed_twice_is_approached_slowly`, which is expected to fail.

**What was tried.** A growth of at most 3% a second after a relapse passes that test. But it takes `congestion/busy-host` from 0.0158 to 0.0200% missed, which is over its limit.
