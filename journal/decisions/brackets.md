# Every echo around a delivery must confirm it

## The problem

[The earlier check](checking-deliveries-again.md) let one later echo confirm a delivery, under three limits. Pauses of both ends kept getting past those ([N18](../bugs/limits/N18-N20-two-clocks-cannot-show-every-pause.md)), and its test excused silently late messages by a formula.

## The design

- A message's bracket is the row of echoes from before its send to after its hand-over. Each short one is a doubt (`clock/check.rs`). The drift is charged, and not forgiven.
- A heartbeat that crosses a report has any dip of the offset that the report has. So a doubt is forgiven as far as those heartbeats are no lower than at a better echo after it, and at one before it (`clock/queues.rs`).
- Forgiving is wrong only after a pause of the sender. So a sign of one ends it for 0.8 s: an echo above its bound, with a heartbeat that has risen. A shorter route gives no such sign.

## The options

| | result |
| --- | --- |
| Forgive nothing | In a trial it named 3.8% of `edge/jitter-spells`, and 7% of `congestion/busy-host` |
| A new frame with the newest report, and only later round trips forgive | That trial failed five tests of needless reports, and seed 685 |
| **Chosen:** the echoes as they are, and better ones on both sides | The wire is unchanged, so mixed versions work |

| in virtual time, with nothing excused | before | after |
| --- | --- | --- |
| 1,500 days of pauses in turn, from seed 3,000,000: silently late, and on how many days | 30; 12 | 18; 7 |
| 500 days on which only the receiver hides pauses, from 4,000,000: silently late | not run | 0 |
| 500 days with no hidden pause, from 100,000 and from 4,000,000: named needlessly | 15,514; 16,340 | 15,086; 16,258 |
| a busy sender, on eight seeds: named needlessly | 0.048% | 0.004% |

The days from 100,000 and the sender's seeds were also used to choose the rules. That table is of the first form, before the last section.

## What failed

| wrong guess | what happened | what is done |
| --- | --- | --- |
| Both sides are enough | 226 silently late in 1,500 days, against the old 29. Further pauses lower the heartbeats around the better echoes | Nothing is forgiven near a sign of the sender's pause |
| Any better echo of the last 0.8 s may be the earlier one | A route had grown since, on three old seeds | Only the last three |
| Every fall of the heartbeats counts | 18,200 needless reports on 500 days, against 15,514 | A fall of half the jitter is none |
| The earlier echo's heartbeats count on both its sides | Those after it were in the spike: `congestion/busy-host` missed 0.18% | Only those before it |
| One margin for all jitter | Once the range missed 0.1% of `congestion/jitter-spells`, and twice left five silently late on seed 812,279 | Twice, above 1 ms |
| A round trip above its least shows that the heartbeats rose | So does a queue that drains: 1,500 more needless reports | The heartbeats are compared with each other |
| The drift of a wait for an echo is charged to all its messages | `edge/no-feedback` failed | In eight parts, and old runs are joined only if they had as much time left |
| A rise need only exceed the jitter of its own path | `log-counts-as-an-upload` missed 0.24% on one seed | That of every path |
| A fall that ends in steps is corrected in layers | A pause of 8 ms came as corrections of 6 and 2 ms. Their sum was right, but a unit test wants it whole | Each stretch of time gets one, and the next begins where the fall has halved. A message on its way gets both, so this names more |
| A correction includes all drift | A dip of 1.5 ms was corrected by 1.504 ms, which a unit test forbids | Up to 16 µs of drift is left to the margin of 500 µs, as it is with no fall |

The aim was less code, and that failed: there is more. The processor time was not measured.

## Pauses that are hardly longer than the jitter

The 18 messages came from the allowances for jitter: the luckiest of 40 later echoes forgave a pause, often with heartbeats that a third pause had lowered again.
So `clock/shift.rs` compares the means of both directions, and near a shift every rise of the heartbeats counts.

The *hard* days are those 1,325 of 20,000, from seed 3,000,000, that have 2 ms of jitter, no forward claim, and a pause of the receiver of 2 to 4 ms. The thresholds were chosen on them.

| tried | hard days with a silence | the price |
| --- | --- | --- |
| The first form | 41 | |
| Every rise counts for 0.8 s after any round trip that is shorter than ever | 0 of the first 658 | A busy sender had 1.5% named |
| The same only for the deliveries just before a clear one | 18 | Half of all routes that became shorter named messages |
| Such a round trip, and then an echo beyond the jitter, end all forgiving | 7 | Up to 0.1% at a busy sender |
| The means alone | 4 to 6 | |
| With that, a shorter route must stay short | 1 | `edge/jitter-spells` had 1,100 named in each run |
| **Chosen:** the same, if the quicker direction also beats its recent floor | 3, before the fixes below | None was named there |

| fault | fix |
| --- | --- |
| The end of a spell named about 40 messages in each run of `edge/jitter-spells`, against the old check's 6 | Only a fall of the heartbeats before a report left can explain its echo |
| Seeds 3,004,565 and 6,000,800: a way back drained after a pause, and its handicap confirmed the old bound for good | After a rise or near a pause, the other paths limit a handicap |
| A radio that stalls (`k9-network-900810`) had up to 1,291 named | A fall counts only as far as no other path was as quick, and a rise only as far as the echo rose too |
| A busy sender's echoes stayed 0.5 to 1 ms short for 0.8 s | A shortfall of under a quarter of the jitter waits twice as long. Runs stay apart for as long, or one such correction named 1,000 |
| A load after idle time raised the heartbeats, so no echo could forgive 0.55 ms | Their rise does not count against a shortfall of a third of the jitter. With half, more were silently late |

On fresh days from seed 7,000,000, just before the last fix: none of 5,000 with pauses in turn had a silently late message, nor any of 500 with pauses of the receiver alone. The old check left 65, on nine of the first 2,500.
On 1,000 with no hidden pause, 27,505 messages were named needlessly, against the old check's 28,344. The final check names 27,384 there,
and leaves 59 silently late on [three of 6,000 other days](../bugs/limits/N18-N20-two-clocks-cannot-show-every-pause.md).
