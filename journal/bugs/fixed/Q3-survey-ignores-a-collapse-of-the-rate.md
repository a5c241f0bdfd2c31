# Q3. A survey ignores a collapse of the rate

Status: fixed

Found by the outside test of monitoring (a model).

**How it showed.** Both radios had 1.5 Mbit/s for 13 s of each minute. The survey printed 40 and 30 Mbit/s, and said FITS for 4. Real traffic missed 16%.

**Cause.** Only the median and the middle half of the bursts were kept. And the bursts came every 12 s, so they met the same five moments of each minute.

**Fix.** Each burst that is slower than the link's swing explains is stored as a dip, printed, and replayed at its time. The bursts come every 11 s.

**What failed.** A fade in a burst looked like a dip, until its time was taken out of the burst's sending time.

**Limit.** A dip between two bursts is not seen, and the survey says so. A recording by c538f867 has no dips, and gets a warning.

**Tests.** `a_fall_of_the_rate_that_one_burst_meets_is_printed_and_played` failed before the fix. `a_fade_in_a_burst_is_no_fall_of_the_rate` guards the other side. The finder's script holds.
