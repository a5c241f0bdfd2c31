# MS3. Packets of 1,400 bytes missed

Status: fixed

Found by the outside test of misses (a model).

**How it showed.** With the fibre cut and fades of 10 ms, 1,800 such messages a second missed 0.11 to 0.14%.

**Cause.** Each is two symbols, and is lost if either is. The plan aimed at a share of symbols, and counted symbols to tell a slow stream.

**Fix.** The target falls with the square of the symbols in a message, and a message's symbols count as one for a slow stream. These are percent missed (wire ratio) in the simulator, on one seed.

| messages a second × bytes | before | with the first power | with the square |
| --- | --- | --- | --- |
| 1,800 × 1,400 | 0.098 (3.00) | 0.075 (3.24) | 0.067 (3.40) |
| 2,000 × 1,400, from four cameras | 0.096 (3.10) | 0.082 (3.33) | 0.076 (3.52) |
| 200 × 12,000 | 0.134 (2.92) | 0.088 (3.57) | 0.083 (3.62) |

**Cost.** Those bytes, after a cut. 620 such messages a second in bursts of 20 have a ratio of 4.1, against 3.0. A `target_miss` still counts symbols.

**Test.** `found/MS3-messages-of-several-symbols.toml`. On three seeds it failed with 0.112% before the fix, and misses 0.074% now.
