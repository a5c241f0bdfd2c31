# The cost of decoding and recoding

## The problem

The brief's second failure at scale: 8 million packets a second, relays recoding 500,000 a second each, and
windows of 64 to 256. Textbook elimination treats every packet as a row and does every operation to its
payload. On our own kernels, among 4,000 streams, it takes 8 µs for each packet at window 64 and 29 µs at
256. That is 65 to 230 cores for the port's decoding alone.

## The design

**Decoding** works on the missing symbols only, and reads payloads as late as it can.

- Most repairs name only known symbols. A bitmap refuses them before a coefficient is generated.
- The others are reduced on coefficients first. A dependent equation's payload is never read.
- Rows are kept reduced, so a symbol is yielded the moment that it is determined. A row's pivot is its
  *newest* unknown: repairs on a quick path come before the sources that they name, those sources then come
  oldest first, and they seldom hit a pivot. Each row watches one other unknown, so a source costs two
  comparisons for each row.
- Known symbols are subtracted only when a row yields, or when they are about to be forgotten.

**Recoding** eliminates nothing. It is one dot product over what the relay holds. Sources go under a fresh
seed, so 256 in a row take 8 bytes of header; only held equations need their coefficients listed.

**The kernel** keeps the sum in registers while the terms stream past. To mix 64 symbols in the cache:

| GFNI, AVX-512 | GFNI, AVX2 | AVX2 shuffles | scalar |
| --- | --- | --- | --- |
| 0.91–0.94 µs | 1.4 µs | 2.4–3.6 µs | 56–81 µs |

The NEON kernel has been tested but never timed. The crate's whole suite passes under `qemu-aarch64`, built
with Debian 12's `rustc-web`, `rust-web-src` and `gcc-aarch64-linux-gnu` and `cargo test -Zbuild-std`.

## What it costs

From the `cost` example at 02c8370, which is now `hawser bench codec`: one core of a shared Xeon VM, 1,250-byte symbols, times in µs. Streams are
served strictly in turn, which is the worst order for the cache. Each cell runs from the best to the worst of
three runs for one stream, and of two for more. The machine was busy, and one run of the three was much slower.

To take in one packet and write one dense mix of the window:

| streams | window | encode | recode sources | recode, a third being dense repairs |
| --- | --- | --- | --- | --- |
| 1 | 64 | 1.2–1.8 | 1.7–2.6 | 3.4–5.2 |
| 1 | 128 | 2.4–3.7 | 3.3–5.2 | 6.9–10.2 |
| 1 | 256 | 4.7–4.8 | 6.3–6.4 | 14.7–15.1 |
| 250 | 64 | 3.2–3.4 | 3.7–3.9 | 5.4–5.7 |
| 250 | 256 | 13.5–14.3 | 15.8–15.9 | 28–29 |
| 4,000 | 64 | 7.6–8.3 | 8.6–9.9 | 11.3–12.0 |
| 4,000 | 128 | 16.1–16.3 | 17.9–18.2 | 24–25 |
| 4,000 | 256 | 33–34 | 36–37 | 54 |

To decode, for each symbol sent, with one repair to every two sources. Textbook elimination is in brackets;
it must solve as many symbols, and every solved byte is checked. *Bursts* loses 20 in a row of every 200.
*Early* adds that half the sources come 34 symbols after their repairs. *Sparse* has the same late sources,
5% loss, and repairs of four symbols in sixty.

| streams | window | no loss | bursts | early | sparse |
| --- | --- | --- | --- | --- | --- |
| 1 | 64 | 0.15–0.24 (2.2–2.8) | 0.39–0.60 (2.2–2.8) | 1.5–2.0 (2.9–3.8) | 0.30–0.39 (1.1–1.2) |
| 1 | 128 | 0.17–0.25 (3.3–4.5) | 0.52–0.53 (3.6–5.4) | 2.1–3.6 (4.7–6.5) | 0.33–0.54 (1.4–2.3) |
| 1 | 256 | 0.18–0.19 (7.5–7.6) | 0.79–0.92 (7.0–7.1) | 3.5–3.6 (8.8–9.0) | 0.36–0.39 (2.0–2.1) |
| 4,000 | 64 | 0.33–0.36 | 0.83–0.97 (7.5–8.1) | 3.4–3.8 | 0.66–0.68 |
| 4,000 | 128 | 0.33–0.35 | 0.92–1.00 (14–16) | 5.6–5.7 | 0.69–0.70 |
| 4,000 | 256 | 0.35–0.37 | 1.45–1.51 (28–29) | 7.4–7.5 | 0.65–0.69 |

So 8 million packets a second with 10% lost in bursts take 8 cores at window 64 and 12 at 256. A window of
256 that is wholly lost is solved in 3 ms in all, and no packet takes more than 0.14 ms.

A sender and a receiver that each hold 250 symbols, and a relay that holds the last 100 with their repairs, take 0.9 MB
between them and allocate nothing once warm (`tests/memory.rs`).

## What was tried

These are at window 128.

**When to subtract known symbols.** The eager decoder is 51d1971.

| subtract | one stream: bursts, early, sparse | 4,000 streams |
| --- | --- | --- |
| from every row, whenever an equation is reduced | 0.46, 2.1, 0.45 | 2.3, 9.9, 0.61 |
| from a row as it is inserted | 0.48, 1.9, 0.38 | 2.2, 9.5, 0.62 |
| **when the row yields** | 0.52, 2.0, 0.28 | **0.96, 4.9**, 0.60 |

Waiting saves no arithmetic, since nearly every innovative row does yield in the end, and one stream shows
no gain on dense repairs. It saves memory traffic. A burst's rows all yield at once, so the first fetches
the window and the rest find it in the cache.

**Making a cold mix quicker** failed. Prefetching the term four ahead left a cold repair at 16.1 µs, against
15.1 without, and slowed a hot one from 2.2 to 3.5. Asking the allocator for huge pages gave 15.8. One core
seems to draw about 10 GB/s here whatever we do. Touching the end of every term first was kept, though its
gain (16.3 to 14.8 in one run) is within the spread of later runs.

**A cost that the benchmark hid.** After each elimination a row searched for its next unknown from its newest
end, across all the columns already cleared. Bursts of 20 did not show it. A wholly lost window of 256 took
18.6 ms, and takes 3 now that the search starts where the row can have changed.

## What is still dear

- **A dense mix among thousands of streams** costs what it costs to fetch the window. 500,000 a second take
  a relay 2 cores at window 64 and 8 at 256 with 250 streams, or 5 and 18 with 4,000, before any I/O and
  with only sources held. The remedies lie with the caller: mix fewer symbols, or write several mixes of one
  stream together, while its window is in the cache.
- **Dense repairs that come early** are only 2 to 2.5 times cheaper than the textbook's. The decoder really
  does solve symbols that were merely late, and each reads a window. Sparse repairs avoid this. So would
  calling `solve` only when a symbol is overdue, as a row whose sources all arrive is dropped unsolved.
- **Held dense repairs** cost a relay about 0.1 µs each beyond their payloads, to choose them and sum
  their coefficients.
- **The worst case is bounded but large.** 512 rows that each span 16,384 symbols take 8 MB and 0.5 ms for
  each further equation, and forgetting part of them took 18 ms. No honest sender writes such rows, but a
  relay with valid hop keys could. A receiver should refuse spans far wider than its sender's window.
