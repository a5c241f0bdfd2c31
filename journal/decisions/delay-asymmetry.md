# Delay asymmetry: a window for each path

## The problem

The brief's first failure at scale: microwave's repairs take 40 ms, the fibre's sources 8, and by the
time the repairs arrive "the window has moved on". It has two halves, and only one is real.

- **The receiver forgetting.** Not a problem if it does not forget. The decoder keeps every symbol
  for a deadline after its turn, known or missing, so a slow repair can always be cancelled down to
  the symbols that are still wanted. That costs about 160 symbols a stream.
- **A repair spent on symbols that it cannot save.** This is the real one. A dense repair tells the
  decoder one thing about *all* the missing symbols in it. If some of those are already past their
  deadline, their unknowns use up rank that the live ones needed.

## The options

1. **One window for all paths**, as long as the quickest can use: 50 ms, about 100 symbols. This is
   the textbook multipath scheme. Commit `8906fdf`.
2. **A window for each path**: the deadline, less the 2 ms guard, less that path's measured delay.
   About 100, 62 and 34 symbols. The relay is told the same horizon. Commit `4542397`.

Both with dense repairs and the same bytes. `hawser sim`, seeds 201 to 203, means. CPU is the whole
simulator's for each message, so only the difference between the columns means anything.

| scenario | missed, one window | missed, one each | CPU, one window | CPU, one each |
| --- | --- | --- | --- | --- |
| `promises/everyday` | 0 | 0 | 9.2 µs | 7.5 µs |
| `promises/fibre-cut` | 0.106% | 0.0027% | 13.4 | 9.6 |
| `promises/5g-cut` | 0.042% | 0 | 13.7 | 11.2 |
| `promises/short-fades` | 0.217% | 0.034% | 13.4 | 9.7 |
| `frontier/long-fades` | 0.714% | 0.303% | 13.5 | 9.6 |

The share of each path's repairs that came too late, meaning that they mixed a symbol already past
its deadline on arrival, and the share that told the decoder something new:

| | fibre | 5G | microwave |
| --- | --- | --- | --- |
| too late, all paths up: one window | 0% | 99.8% | 100% |
| too late, all paths up: one each | 0% | 3.7% | 10% |
| too late, fibre cut: one window | | 99.7% | 100% |
| too late, fibre cut: one each | | 38% | 16% |
| useful, fibre cut: one window | | 5.6% | 1.2% |
| useful, fibre cut: one each | | 6.8% | 0.4% |

## The choice

A window for each path. One window breaks the promise outright in the main case, misses forty
times as much, and costs 2 to 4 µs more for each message.

## What surprised us

- With a window each, 38% of 5G's repairs were still "late" with the fibre cut. About that share
  were the relay's: it mixes whatever came within its horizon, and a *repair* that came 30 ms ago
  already reaches 30 ms further back. Recoding dense repairs doubles their span.
- With one window, microwave's repairs were "useful" three times as often, and the stream did far
  worse. They were useful for solving symbols that nobody wanted any more. Rank is not the goal.

The sparse repairs that came later (`repair-shape.md`) keep this rule: each names only symbols
that its own path can still deliver in time.
