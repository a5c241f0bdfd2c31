# What the fixes since c538f867 cost

23d413a0 against c538f867: release builds, three runs each, by turns, on an idle EPYC virtual machine of 32 cores.

| | command | c538f867 | 23d413a0 |
| --- | --- | --- | --- |
| µs for each message | `hawser lab scenarios/scale/250-cranes-trunked.toml --seconds 10` | 32.0, 32.2, 32.4 | 33.8, 34.1, 34.6 |
| missed there, % | the same | 0.23, 0.46, 2.0 | 0.85, 1.4, 3.0 |
| missed with the fibre cut | `hawser sim scenarios/promises/fibre-cut.toml` | 10 of 959,593 | the same |
| wire ratio there | the same | 2.864 | the same |
| median ms of `hawser take` | `scripts/time-api PROGRAM 16` | 13.1, 13.2, 14.0 | 13.0, 13.8, 14.3 |

So a message takes 6% more processor time. Which fixes take it was not traced. That load fills the machine, and the misses' ranges overlap, but their median is three times as high.
Messages of several packets are not in these runs: see [MS3](../bugs/fixed/MS3-packets-of-1400-bytes-miss.md).

eb20830f, with the new check of the clock, was measured in the same way on another day. A message took 34.0, 34.2 and 34.3 µs, against 32.5, 33.0 and 33.6. It missed 2.5, 4.4 and 7.8%, against 1.8, 3.4 and 8.7%.
