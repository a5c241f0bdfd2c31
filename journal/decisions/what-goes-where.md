# What goes on which path, and when

[`repair-shape.md`](repair-shape.md) found a rule in a model with two fixed paths. This is how it became a scheduler for
any paths in any state, and what the real protocol said that the model had not. Figures are from `hawser sim`:
24 streams for 60 s on one or two seeds, fibre cut unless said otherwise, as **missed (wire ratio)**. Differences under a
tenth in fades, or under half in bursts, are noise. "Fades" have a mean of 10 ms, and "bursts" are 20 packets.

## Loads, then layers

The rule could have been a table of cases: three paths up, two, one, thin, lean. We made it two steps instead. The
*plan* gives each path a load, in times the stream. The *duties* then spend any set of loads in three layers: a
source on the quickest path with room; a second chance at once on another; and repairs spread over time with what is
left. The model's rule for a cut and its split for all paths up both fall out of that, and so does `lean`.

Symbols are booked on a path's lanes when they are born, so a change of plan needs no cursors moved. A repair is
mixed only when its path has room, and one that has waited past the path's horizon is dropped unsent.

| | baseline: dense | lanes |
| --- | --- | --- |
| `frontier/fibre-cut` | 0.0013% (3.51) | 0.0026% (2.83) |
| `frontier/long-fades` | 0.30% (3.51) | 0.052% (2.94) |
| `frontier/everyday` | 0 (2.96) | 0 (2.80) |
| repairs that came too late, 5G and microwave | 38%, 16% | under 0.3% |

**Sources first on the quickest path, against striping.** Striping sources over the radios missed 0.099% in the model's fades where
this misses 0.062%, and makes every message wait for the slowest path. We stripe only when no path can hold the stream.
With all paths up the quickest may go 5% over its share if that lets it hold the whole stream: it saves about 0.13 of ratio.

## What the real protocol added

**Dense repairs are not beaten everywhere.** For 0.5 repairs a symbol on 5G:

| dense share | fades of 10 ms | 5 ms | 2 ms | bursts |
| --- | --- | --- | --- | --- |
| none | **0.065%** | **0.020%** | 0.0070% | 0.0076% |
| a third | 0.081% | **0.020%** | **0.0012%** | 0.0028% |
| all | 0.100% | 0.024% | **0.0013%** | **0.0021%** |

So the share follows the measured bursts: none while fewer than 6.5 would fit in the path's reach, a third up to 12, then
all. About 0.001% of each cell is the instant of the cut. A path that cannot hold the whole stream does best with dense repairs only:

| bursts | dealt | dense |
| --- | --- | --- |
| all up, 14 + 12 + 10 Mbit/s | 0.106% | 0.0025% |
| radios of 30 and 15 Mbit/s | 0.119% | 0.023% |
| radios of 16.5 and 14 Mbit/s | 1.7% | 1.0% |

**Big frames broke the last chance.** The late hand is aimed 1.5 to 2 ms short of the horizon, and a frame of 30 packets takes
4 ms to repair, so most expired. Now each waiting symbol is brought forward by the time that the rest of its frame needs.
Three cameras at 50 frames/s went from 0.102% to 0.076% in fades, two at 30 from 0.022% to 0.014% in bursts, and the scenarios' own
four at 60 did not move. The scenarios alone would never have shown it.

**Bigger frames broke the whole rule**, and there it was far worse than the baseline. Microwave can send about 50 datagrams within its
horizon. Copies of a longer frame cover its start and leave its end bare, where as many dense repairs cover all of it. The scheduler now
keeps count of the symbols that would expire if a path carried them all. Past 0.5% the path is *crowded*, and the stream goes back to dense repairs,
with half a repair more for each symbol if bursts are long. We found this only by running twenty workloads that no scenario has.

| | baseline | lanes only | with crowding |
| --- | --- | --- | --- |
| one camera at 30 frames/s, bursts | 0.018% (2.86) | 0.72% (2.62) | 0.022% (2.42) |
| the same, fades of 5 ms | 0.21% (2.85) | 0.98% (2.56) | 0.23% (2.72) |
| keyframes of six frames, bursts | 0.009% (3.39) | 0.078% (2.79) | 0.013% (2.76) |
| the same, fades of 5 ms | 0.098% (3.38) | 0.105% (2.76) | 0.086% (3.05) |

**Pacing.** A path may get 2 ms ahead of its rate. At 1 ms the misses were the same.

**Staggering is for short bursts.** A plain copy on microwave doubles the misses in bursts (0.014% against 0.0076%), but in long
fades a staggered repair's partner is lost too. With late repairs on 5G and long fades measured, we now copy:

| fades of | staggered | plain |
| --- | --- | --- |
| 10 ms | 0.055% (2.97) | 0.052% (2.94) |
| 20 ms | 0.104% (3.54) | 0.086% (3.52) |
| 40 ms | 0.164% (3.83) | 0.149% (3.81) |

Under a budget of 2.6 it gains nothing (0.097% against 0.094%), so there the stagger stays.

## Sender or relay?

A relay's recodings on top of the sender's rule are poor value: at twice the loss on both radios they took fades from 0.093%
(2.63) to 0.081% (2.94), where the same bytes from the sender give 0.055%. In bursts they are as good as the sender's dense
repairs. So the relay is asked for exactly the dense share, and for whatever the first hop has no room for. The sender
learns from the reports what the relay really adds and makes up the rest, so `uplink` and `--recode off` need no special case.
The relay no longer holds a repair of sources that it already has: those only widened its mixes with expired symbols.

## Packing, and headers

Small symbols have their own lanes, which saves 0.12 of ratio against padding them. No message is ever held back to be packed.
Packing those that are *sent together* looked free, and was not. On a console of 100-byte packets:

| | never packed | always packed |
| --- | --- | --- |
| bursts | **0.002%** (5.06) | 0.065% (3.70) |
| fades | 0.054% (5.33) | **0.046% (3.63)** |
| bursts, with a budget of 3.7 | 0.26% (3.80) | **0.080% (3.52)** |
| fades, with a budget of 3.7 | 1.7% (3.80) | **0.045% (3.46)** |

With fewer datagrams, twenty of them last longer than the deadline. Packing only what would queue anyway (`3d6086f`) lost on both
counts at 20,000 messages/s: 0.032% (4.32) against 0.0054% (4.13). So we pack when the operator has set a budget, and not otherwise.

A source costs 88 bytes beside its message: 28 of IP and UDP, 16 for the hop, 12 for the path, 4 for its number and 28 for the
seal. Coefficients are a seed and runs: 8 bytes for a dense repair of any width and 10 for a pair, where a byte for each
symbol of the span would be 40 to 100. By arithmetic, not by building it, shortening every counter and stamp that can be
would save about 8 bytes, 0.7% of the wire or 3% of the misses in fades. Dropping the path tag would save as much again, and is what
[`lying-relays.md`](lying-relays.md) rests on. We did neither.

## Wrong guesses

- The first version shed 2.5% of `long-fades`. A load of 1.0 computed as 0.99999 made a path flip between carrying all and nearly
  all, and each flip sent the live window again.
- We expected relays to be where redundancy is cheapest. They are only where the first hop is thin.
