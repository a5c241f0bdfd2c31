# The sender's clock checks each delivery again

## The problem

A hypervisor can pause a receiver so that none of its clocks shows it. The lower bound of the clock offset is then too high, and old messages look new.
Version 0.2 watched the heartbeats for a sudden fall of their delay, with about twenty rules for telling that from a queue that drains. [Four attempts](../bugs/fixed/N11-hidden-pause.md) left four
expected failures, with 1,540, 14, 2 and 2,325 messages silently late. The same rules took [a held link](../bugs/fixed/T31-held-link-looks-like-a-pause.md) for a pause.

Heartbeats are the wrong witness: a longer route or a blackout hides the pause from them. A report that leaves after a delivery is timed by the sender's clock, which also stamped the message.

## The design

- Messages are delivered by the bound from before them, as they were.
- Each interval between two reports waits for an echo that comes up to the bound that it used. After 0.8 s without one, its messages with less time left than the shortfall are named, and the bound is lowered.
- If the sender falls silent, or an epoch ends uncleanly, all that is unchecked is named. After a clean end, the Stop frame waits for the check.
- One quick rule stays: a round trip that is shorter than ever lowers the bound at once. No queue can cause one.
- The sender always echoes its quickest report since the last echo. So the flags *wants echo* and *urgent* are gone.

## The options

On `random_pauses.rs`, from seed 5,000. The first two columns are from an earlier trial, which was never committed.

| | 0.2 | the best echo of 0.8 s decides | chosen: the same, less any rise of the upper bound |
| --- | --- | --- | --- |
| N11's four tests, and T31's | fail | pass | pass |
| seed 108: the route grows, and both ends pause within 0.2 s | passes | fails | passes |
| 200 days with no hidden pause, 2 ms left: named, of 644,000 | 0 | 7,271 | 7,452 |
| the same: lost | 21,986 | 22,398 | 22,334 |
| the same with default delivery: named | not run | 0.68% with one path, 0.08% with more | 0.21% in all: 1,257 with one path, 112 with more |

On 2,000 days on which both ends hide up to four pauses, 167 of 6.4 million messages were silently late, on 4 days. The test's own rule excuses all but 3, since no sample could show those pauses.
Those 3 led to [the next section](#pauses-in-turn).

On 300 fresh port days (from 731,000,000), with needless reports counted as misses, the old clock missed 0.0005 ± 0.0002% and the new one 0.0004 ± 0.0001%, both at a wire ratio of 3.07.
On 264 more (from 732,000,000), the final code made no needless report in 12.7 million messages, and missed 0.0008%. The aim was under 0.002%. A blackout of 2 s names about 55 ms of messages.
On real processes, all nine `clocks-` cases held. 0.2 passes the new `clocks-hidden-and-covered` too, so only the tests in virtual time show the gain.
The other runs, and those of the next paragraph, were made before the last two fixes in the table below.

**`congestion/busy-host`** allows 191 misses, which is about its mean. On 40 other seeds the new clock missed 192 ± 6. The old one missed 185 ± 6 on 38 of them, and 1,828 and 3,587 on the other two.
The file's own seed now misses 203, against 179, and its eight test seeds 176 on average, so it passes with little margin.
[Its misses come from the time that is left for repairs](../bugs/fixed/N11-hidden-pause.md#the-fourth-attempt), which the clock cannot change.

## Pauses in turn

A second pause of the receiver took back the rise that a pause of the sender had left, and the next pause of the sender gave the echo that had to agree. It looked like one day in 2,000.
But of 1,500 days with three to seven hidden pauses in quick succession, 45 broke the test's rule. The aim was a simpler check, and that failed: it has four more conditions.

| on 1,500 days each, from seed 5,000 | pauses in turn: days that break the rule; silently late | no hidden pause: named needlessly | a busy sender: the same |
| --- | --- | --- | --- |
| before | 45; 6,331 | 45,879 | 0.25% |
| alone: a shorter round trip is learnt only from two heartbeats | 20; 4,539 | 45,879 | |
| alone: an echo counts only with its neighbours, which is the simplest sound rule | 11; 558 | 691,055 | |
| alone: earlier echoes fall with a later one that falls by more than jitter | 11; 616 | 61,876 | |
| alone: an echo above the bound ends the wait | 3; 4,708 | 47,181 | |
| a rise that lasts for a round trip is kept for good, with the second row | 16; 4,343 | 46,300 | |
| rows 2, 4 and 5, where both bounds must fall by four times the mean change | 0; 84 | 45,586 | 0.40% |
| by eight times, and a path that was silent at an interval's end is no witness | 0; 928 | 45,995 | 0.25% |
| the same, with the heartbeats' fall counted from the last echo's report | 0; 904 | | |
| the same without the rule for falls | 1; 4,627 | | |
| **chosen:** with it, as far as every path shows the fall. The ticks and turns had changed by then | 0; 174 | 47,332 | 0.13% |

The test's rule excuses those 174. Of 3,000 other days one breaks it: [N18](../bugs/limits/N18-N20-two-clocks-cannot-show-every-pause.md). Without the rule for falls, three of 1,500 did.
The limit of eight times was landed, and named 0.9% of `congestion/busy-host` needlessly: there a queue lasts less than a round trip, so the heartbeats fall back just as the slow echoes come.
A fibre whose route flaps then still named 0.3% (`congestion/flapping-route`), so a fall now counts only as far as every path that is heard shows it.
On days with at most four pauses of any kind, needless reports stayed as they were (278,000 against 280,000). Two wrong guesses: to cap such an echo at the bound, and not end the wait, left 7 bad days.
And a path that returns from a cut beats its own drifted bound, so the record is taken with the drift upwards.

## Three limits for a later echo

Four more conditions left one bad day in 1,000 ([N18](../bugs/limits/N18-N20-two-clocks-cannot-show-every-pause.md)). They are replaced, together with those of the last section.

**What can be known.** Let *r* and *s* be the time that the receiver and the sender have hidden. An echo is *s* − *r* less the delay back, and a heartbeat is *s* − *r* plus the forward delay *f*.
A delivery needs a lower bound of *s* at its stamp less *r* at its hand-over. Its first echo is one, but for a pause of the sender in that round trip. Any other echo can be carried to the delivery along the heartbeats.
That cancels every pause between them, however many, and is too high only by as much as *f* was greater at the delivery than at that echo. So a later echo proves the least of these:

1. Itself, carried back. That fails if the route has since become shorter.
2. The earlier echoes, carried forward. That fails if the route grew with the pause. Only falls that are clear of jitter count.
3. Nothing, near a sample that is clearly quicker than ever. Queues make none, so this costs harmless days next to nothing.

A slower path's handicap now grows only by an echo with higher samples on both sides of it. It was the difference of two best echoes, which could hide a pause for good.

| | before | after |
| --- | --- | --- |
| pauses in turn: days that break the test's rule | 4 of 3,000 from seed 70,000; 0 of 3,000 from 100,000 | 0 of 4,000, from 700,000 |
| the tenth of such days on which the fibre's route becomes shorter: the same 3,580 from 500,000, and 2,280 from 800,000 | 4 and 2 | 1 and 3 |
| the same: days with any silently late message; such messages | 44; 8,418 | 49; 926 |
| 500 days with no hidden pause, from 100,000: named needlessly | 15,693 | 15,514 |
| pauses in turn: named needlessly, a day | 500 | 540 |
| the same: silently late but excused, in 1,000 days | 22 and 96 in the two sweeps, with the unexcused | 95 |
| real processes, 30 streams on five cores, four runs of 600,000 messages: named needlessly | 44; 6; 25; 309 | 33; 37; 8; 2 |
| instructions of `ClockBound::sample`, for 16,000 messages | 15.4 million | 10.3 million |

The 3,580 days were played before the last fix of the next table. So the hardest days have a ninth as many silently late messages, but are not shown to break the rule less often.

`HAWSER_DAYS=500000,40000 cargo test -p hawser-sim --test adversity many_days -- --ignored --nocapture` plays such days. The aim was less code, and that failed again: there are 112 lines more.

| tried | what happened | what is done |
| --- | --- | --- |
| An echo counts only with the heartbeat that brought it | Both must be lucky at once: 21,040 needless reports in the fourth row | Any heartbeat until the next fall |
| Limits 1 and 2 alone, with each fall of more than the jitter | No bad day in 10,000, but `edge/jitter-spells` named 3,500 in place of 3 | A fall must be twice the jitter and the spread of the last three |
| The same with a fall of 1.7 times the jitter | 3 bad days of the hardest 1,800, and 45 with a silence | Limit 3, which alone made that 1 and 8 |
| A handicap grows by any echo between higher samples | That last bad day: the path's best echo was from before a pause | Only by one near the path's best |
| Records count from a session's first sample, and each short round trip counts as a fall | A radio that stalls (`k9-network-900810`) named 0.45% | A path needs 16 samples first |
| No short round trip counts as a fall | 2 bad days of 4,516, with pauses of twice the jitter | One that exceeds the jitter does |
| A handicap holds until the path's echoes rise | Seed 315,631: the fibre's way back shrank by just the pause, and over 2,000 messages were silently late, as in the old check | A fall of its heartbeats leaves the check to a path with no handicap |
| The bound may always fall to the best echo of 0.8 s, since the next check mends it | Seed 601,903: the sender paused just then | Near a record it falls to the latest echoes, as it did before |

## What failed

| wrong guess | what happened | what is done |
| --- | --- | --- |
| Taking off the rise of the upper bound mends seed 108 | Messages stamped just before the sender's pause were still silently late, since their first echo came after it | A correction reaches until the echoes rose |
| A good echo and any later low heartbeat clear an interval | A second pause of the receiver gave that heartbeat. Demanding it within 60 ms did not help, since one always follows an echo | The next echo must agree |
| A slower path is a witness unless it beats its highest sample | A cut path came back with a sample from before an earlier pause: 1,246 messages were 0.5 ms late | It is compared with its lowered bound |
| An epoch's end can wait for the check | With a round trip of 600 ms, it came that much later than promised | Only the Stop frame waits |
| A message with more time left than a correction is on time | A further error within the margin of 0.5 ms made two messages late | The margin must be left too |
| Drift counts from an interval's start | After 8 s with no report, that excused 1.3 ms for a message that had just been delivered | It counts from the end |

## Two choices that were reasoned, and not measured

**With no report getting back, the check waits.** Naming every message would be simpler, but then `promises/no-feedback` could not keep its 99.9%. Heartbeats still show a pause unless the route has grown too.
Such a pause is named when the way back returns, as far as it exceeds the drift of that time.

**A slower path's echo counts against that path's own bound,** also while the quickest path is heard. Otherwise, with no claim, a queue on the fibre's way back would cost 17 ms at once, which is worse than its cut.
