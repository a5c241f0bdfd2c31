# The shape of a repair

**The problem.** With the fibre cut, 5G and microwave are both down 0.25% of the time, so copies break the 99.9% promise.
Dense windows keep it in 20-packet bursts but not in fades of mean 10 ms (0.126% at a wire ratio of 2.81), while a sender
with foresight would miss 0.002%. We wanted one rule for both kinds of loss at 2.8 or less.

Every number here is from `crates/hawser-model`, not from the real scheduler. That crate was removed once the simulator
could answer the same questions. Its last commit is 993049b.
Cells are **percent missed (wire ratio)**.
Unless a row says otherwise: console traffic, a 58 ms budget, 25 and 40 ms, 40 and 30 Mbit/s, 5% loss on each path; "fades"
have a mean of 10 ms and "bursts" are 20 packets. A *lag* is an age as a share of the path's horizon, the budget less its delay.

## What was chosen

Lanes go in this order of priority. A symbol is *small* up to 256 bytes.

| path | lane |
| --- | --- |
| quickest | every symbol as a source, at once |
| | every small symbol again, at lag 0.8 |
| | **dealt**: large symbols are dealt into two hands in turn; a repair mixes one of the early hand (lag 0.25 to 0.62) with one of the late hand (0.86 to 0.88) |
| each other | every small symbol, at once |
| | **staggered**: a repair for each large symbol, mixing it with the next old one of lag 0.7 or more |

What both paths lost together can only be saved by something sent later, and the later the better. Repeating all of it
costs a whole copy. A repair of two symbols born 10 to 20 ms apart costs half, and is nearly as good, since one overlap
of fades seldom takes both. Any further symbol in a repair is one more that a long fade can leave unknown.

The number of hands is the knob (`ladder` in the model). Fresh seeds, 300,000 s a cell; the error is 1 to 3%.

| late repairs for each symbol | fades | bursts | steady traffic: fades | bursts | multiplications a symbol |
| --- | --- | --- | --- | --- | --- |
| none | 0.160 (2.23) | 0.063 | 0.163 (2.16) | 0.017 | 1.4 |
| 0.16: three hands, for half the symbols | 0.127 (2.41) | 0.039 | 0.137 (2.33) | 0.015 | 1.8 |
| 1/3: three hands | 0.091 (2.61) | 0.0095 | 0.124 (2.52) | 0.014 | 2.3 |
| **1/2: two hands** | **0.067 (2.79)** | **0.0077** | 0.076 (2.70) | 0.0015 | 2.3 |
| 0.8: some plain, some in two hands | 0.043 (3.09) | 0.0058 | 0.045 (3.02) | 0.0015 | 1.8 |
| 1: a plain repeat | 0.029 (3.29) | 0.0059 | 0.034 (3.17) | 0.0022 | 1.4 |

Letting microwave's old tap force repairs (lags 0.67 to 0.77) adds 0.17 to the ratio. That is the better buy at both ends:
0.126 and 0.019 at 2.40 from the first row, 0.025 and 0.0026 at 3.46 from the last.

## The search

A family is a rule with ranges for its rates and lags. The cross-entropy method tunes it, 70 candidates a generation on
common losses, for fades plus twice bursts, later with steady traffic as well. We tuned about 65 families or budgets, and chose the
families by hand, so nothing here proves an optimum. Each winner was measured again on another seed, to 3% in fades and 5 to 10% in bursts.

| 5G | microwave | fades | bursts | multiplications |
| --- | --- | --- | --- | --- |
| sources + dense | dense | 0.137 (2.66) | 0.004 | 38 |
| sources + dense | copy | 0.113 (2.69) | 0.009 | 20 |
| sources + two taps, each taking every symbol | copy | 0.126 (2.69) | 0.019 | 6 |
| the same | staggered | 0.108 (2.66) | 0.018 | 3 |
| sources + a band of ages | staggered | 0.091 (2.77) | 0.003 | 20 |
| sources + a late repeat of 40% | staggered | 0.096 (2.75) | 0.009 | 2 |
| three overlapping taps | sources | 0.089 (2.74) | 0.001 | 18 |
| three taps, and no large sources at all | staggered | 0.098 (2.78) | 0.003 | 5 |
| 57% of the sources + overlapping taps | the rest + the same | 0.099 (2.76) | 0.002 | 12 |
| sources + three hands + dense | copy | 0.080 (2.75) | 0.008 | 7 |
| sources | copy + two hands | 0.123 (2.78) | 0.031 | 1 |
| sources + two hands | copy | 0.056 (2.78) | 0.013 | 1 |
| sources + two hands | half copied, half staggered | 0.053 (2.82) | 0.009 | 2 |
| staggered + two hands | sources | 0.055 (2.85) | 0.003 | 3 |
| sources + two hands | staggered | 0.062 (2.79) | 0.008 | 2 |

(The seed of this table reads about 7% lower in fades than the longer runs above.) The last four are close. A copy on microwave
is simplest, but it cannot go below three independent losses, 0.0125%, and it falls to 0.21% in bursts when 5G has no room for
repairs, where the stagger has 0.11%. Half-staggering gains a tenth for one more lane. Sources on microwave add 15 ms to the usual delay.

## Is it fitted?

| | copies (2.17) | copies + repeat of 58% (2.81) | dense (2.81) | chosen (2.79) |
| --- | --- | --- | --- | --- |
| independent loss | 0.25 | 0.113 | 0.0000 | 0.005 |
| bursts of 20 | 0.25 | 0.114 | 0.001 | 0.008 |
| bursts of 40 | 0.25 | 0.113 | 0.068 | 0.015 |
| geometric bursts of mean 20 | 0.25 | 0.113 | 0.068 | 0.031 |
| fades of 1 ms | 0.25 | 0.112 | 0.0000 | 0.006 |
| 5 ms | 0.25 | 0.112 | 0.029 | 0.017 |
| 10 ms | 0.25 | 0.123 | 0.126 | 0.068 |
| 20 ms | 0.25 | 0.149 | 0.242 | 0.163 |
| 40 ms | 0.25 | 0.181 | 0.307 | 0.244 |
| 100 ms | 0.25 | 0.214 | 0.326 | 0.287 |

The promise ends between fades of 10 and 20 ms, and past 40 ms the rule is worse than copies. Foresight misses 0.002% at
10 ms, 0.024% at 20, 0.08% at 40 and 0.16% at 100. The same rule, unchanged, in other worlds:

| | fades: dense | chosen | bursts: dense | chosen |
| --- | --- | --- | --- | --- |
| keyframes | 0.129 | 0.069 | 0.001 | 0.009 |
| 5,000 messages/s, on paths to match | 0.127 | 0.067 | 0.0000 | 0.005 |
| 500 messages/s | 0.100 | 0.061 | 0.178 | 0.103 |
| 100 commands/s | 0.008 (9.6) | 0.028 (7.2) | 0.157 | 0.190 |
| paths of 8 and 40 ms | 0.088 | 0.039 | 0.0003 | 0.006 |
| paths of 8 and 25 ms | 0.035 | 0.022 | 0.0000 | 0.006 |
| 5G alone (1.67) | 3.0 | 1.9 | 0.49 | 0.43 |
| radios of 20 Mbit/s (2.34) | | 0.188 | | 0.110 |
| near hops of 22 Mbit/s, steady (2.23) | | 0.157 | | 0.020 |

A burst of 20 packets lasts a slow stream longer than its deadline, and no shape helps much. At 20 Mbit/s the best of eight rules
tried by hand missed 0.16% in fades, and another 0.054% in bursts.

**Reed-Solomon blocks**, with length, split and timing tuned for one kind of loss, fail the other. Tuned for fades they miss
0.215% there and 0.13% in bursts at 2.78 (0.136% at 3.09, 0.054% at 3.47). Tuned for bursts they beat us there, 0.002% at 2.77
and in one search 0.005% at 2.39, and miss 0.9% or more in fades. Their tuning is rough: above 3.2, a plain repeat does better than it found.

## The other questions

- **Small symbols.** Padding them into large repairs: 0.072% at 2.91, against 0.067% at 2.79 in their own lanes. Holding short
  messages 1, 2 or 4 ms to pack them saved a further 0.01, 0.01 and 0.03, and missed 1, 3 and 8% more. We do not hold.
- **A path short of room.** At 25 Mbit/s, sources strictly first miss 0.119% in fades; the most urgent lane first, 0.138%;
  letting sources wait up to 0.3 of the horizon for repairs, 0.23%.
- **Relays.** A dense recoding is worth a sender's dense repair (0.117% at 2.51 against 0.119% at 2.49), so less than a dealt one
  in fades. On top of the rule, 0.05 on 5G costs 0.10 of ratio, halves misses in bursts and changes nothing in fades. They earn their
  place behind a thin near hop: at 22 Mbit/s in bursts, 0.014% becomes 0.013% with 0.1 on each path, 0.007% with 0.2, and
  0.001% with 0.4 on 5G and 0.1 on microwave.
- **Paths that each carry less than the stream** must not use this rule: at 16.5 and 14 Mbit/s both shed the same symbols, and 8.5%
  miss. Sharing out the sources, as below, misses 1.4% in bursts and 2.0% in fades.

## A cut that nobody has noticed

With all paths up, shares of 45:40:30 and a total of 2.85, the radios get 0.99 and 0.74, and a copy costs 1.087. Nothing that
we tried keeps the promise on that, so a silent fibre has to raise the radios' share. Until it does:

| 5G | microwave | bursts | fades | multiplications |
| --- | --- | --- | --- | --- |
| dense | dense | 2.7 | 5.2 | 64 |
| 90% plain | 68% plain | 2.0 | 2.0 | 0 |
| 90% plain | the rest + dense | 1.3 | 2.6 | 15 |
| the rest + dense | 67% plain | 0.82 | 2.0 | 29 |
| **90% plain** | **the rest + two hands** (0.70) | **0.75** | **1.7** | **0.8** |
| the same | the same, with narrower windows (0.76) | 0.61 | 1.3 | 0.7 |

## Wrong guesses

- We first allowed only cursors that take every symbol, with overlap, and bands. None got under 0.089%. Dealing was an afterthought.
- Our first optimiser tuned each number on its own and put a price on bytes. It stalled far under budget, in the slanting valley between
  the two paths' rates; the first three rows of the search table are its work.
- We expected a rate between 1/3 and 1/2 to give misses in between. Three hands at 0.47 missed 0.094%, no better than at 1/3.
  Between rungs, split the symbols between two lanes.
- We expected a cursor to settle in the middle of its window. Nothing pulls it there: it stays where the stream's start left it, at
  its greatest lag. With the early hand allowed to 0.85, a repair's two symbols were neighbours, and 0.20% missed. A window that suited
  consoles missed 0.10% of steady traffic, so the last searches judged both.
