# F3. On a slow path, a rate that had failed twice was approached quickly

Status: fixed

**How it showed.** After congestion has come back, the repair limit should need over 5 s to reach the rate that failed. At 10 Mbit/s it needed 2.5 s.
So repairs built a short queue on a slow link more often than was meant. No promise is known to depend on this.

**Cause.** Since 3f11e8f the limit grows by 600 kbit/s in a second, and by at most 12%, so that all who share a link grow alike (`path/repair_limit.rs`).
Below 18 Mbit/s that is too quick. The same commit left only 20 Mbit/s in the test.

**Fix.** The limit remembers the delivery rate of the last congested interval. After a relapse it grows by at most 3% a second over the last 15% up to that rate.
Further below and above it, it grows as before.

**Test.** `a_rate_that_has_failed_twice_is_approached_slowly` is strict again, for six rates from 100 bit/s to 100 Mbit/s. The four under 20 Mbit/s fail without the fix.

**Cost.** None that could be measured. These runs were of a draft whose range began 0.1% lower:

| | before | after |
| --- | --- | --- |
| `congestion/busy-host`, missed | 0.0158% | 0.0158% |
| 80 days of the port from seed 8,820,000: missed, and wire ratio | 0.0008%, 3.07 | 0.0008%, 3.07 |
| 150 networks from seed 5,100,000 that are worse than copies | 7 | the same 7 |
| 1,000 swarm runs from seed 881,000,000 that fail | | 0 |
| two radios that carry only 7, 3.5 or 2.1 Mbit/s, missed | 0.32, 0.06, 0.20% | 0.23, 0.07, 0.18% |

**What failed.** Growing by 3% at every rate after a relapse takes `busy-host` to 0.0200% missed, just over its limit. So does growing by 3% over the first 15% above the
lowest delivery rate of the congestion, with 0.0204%.

## The attack

By reading only. A rate of zero gives an empty range, and sources that outgrow the limit still end the back-off. After a second congestion, a path that has really healed needs about 4 s more to pass its old rate with
repairs; that is the rule's purpose. Nothing was found. **Second reading:** the test keeps both limits and its old rate, and adds five. It is stricter.
