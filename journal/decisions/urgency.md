# A stream cannot hurt a more urgent one

**The problem.** At e54722b a path had one state, one idea of "late" and one queue, but its streams had different deadlines. A review found
that a low-priority upload could lock the commands out for good, and that one log line a second with a deadline of 60 s took
`promises/fibre-cut` from 0.001% missed to 1.5%. Figures are the percentage of messages missed in the simulator.

## The rule
What can be kept for each deadline is kept for each deadline: the path's state, and its share of late packets. What a path has only one
of follows the most urgent stream: the queue that the controller allows, the blame for a relay, and the state that the operator sees.

| option | why not |
| --- | --- |
| One state, by the longest deadline (e54722b) | A relay that adds 100 ms is never left. |
| One state, by the shortest deadline | A satellite path is down for a download that could use it. Not built. |
| One state by the longest deadline, made stricter for each stream | A path that only the download can use counts as cover, so the commands' last path may go down. Not built. |

"Most urgent" is the shortest deadline, with two exceptions. A stream that the operator's `min_delay` rules out does not count. A *measured*
delay never rules a stream out: that was the lock-out, since the upload's queue kept the measured delay high. And a stream does not count if a
busier stream has a higher priority.

| case | e54722b | now |
| --- | --- | --- |
| `bulk-locks-out-commands`, the commands | 100 | 0 |
| `slow-log-breaks-fibre-cut` | 1.53 | 0.004 |
| `cut-starlink` beside a silent stream of 1 s (0.053 alone) | 0.081 | 0.055 |
| `cut-5g-n8` beside a silent low-priority stream of 34 ms (0.10 alone) | 0.47 | 0.10 |
| the same at normal priority | 0.44 | 0.43 |

The last row is the price of the rule. A silent stream must count, because an emergency stop is silent until it is needed.

The second row had another cause. The receiver reported its clock floor loosened for its longest deadline, so every path seemed 24 ms slower.

## Not every delay is a queue
Two kinds of delay now leave the limits alone.

- **A step**: a queue that appears within one interval and does not grow. A busy host causes that. It counts as congestion after 400 ms, when a
  full drain is due anyway. A patience of 150 ms gave 0.063 in `jitter-spells`, and 250 or 400 ms gave 0.046, with the other files unchanged.
- **A queue with almost none of our bytes in it**, while we use under half of the capacity. A keep-alive that meets jitter is such a queue. The rule was
  later removed, and came back in a smaller form (see `jitter-on-a-path-with-no-data` below).
  We first thought of demanding more samples, but jitter of 15 ms passes seven single samples in a row about once in 200 intervals.

| file | e54722b | now |
| --- | --- | --- |
| `busy-host` | 0.265 | 0.007 |
| `slow-catch-up` | 0.201 | 0.044 |
| `after-a-spike` | 0.318 | 0.006 |
| `jitter-then-burst` | 11.9 | 0.055 |
| `halved` | 1.48 | 1.60 |
| `shared-radios` | 0.13 | 0.17 |

The last two rows are the cost: real congestion that begins as a step is answered later.

## The shared copy
While the fibre was clean, the two radios each copied a part of the stream. They now send only dense repairs, as in 0.1.0. On 2,000 days of
`port-days.py` the mean is 0.00085 ± 0.00010, against 0.0010 for 0.1.0. The shared copy was last in e54722b.

**What we got wrong.** Removing it failed `fading-fibre`, with 0.012 against 0.007 over six seeds. All of the difference was in each stream's first fade:
a path with no losses yet counted as clean from its first packet, and the shared copy had hidden that. A path is now assumed to lose one burst in
all the packets that it has sent. We first got that by weakening the initial loss estimate for every purpose, and that failed
`hop-loss-outlives-the-fault`: the high initial estimate hides that the sender trusts a relay's repairs for losses on the first hop.

A fibre that flapped still cost 0.04 over twelve seeds of `fibre-fails-again-and-again`, because each recovery went straight back to one copy. For 2 s after a
failure of the quickest path, the second now keeps a whole copy.

## Smaller findings
- **A path that drops one stream.** Reports cannot say whose packets were lost. Counting each stream's runs would make a slow stream suspect on any
  lossy path. So an urgent stream is now repeated once on each lossy path even while three paths are active.
- **A low MTU on one path.** Symbols are not cut to fit it while a clean path carries the stream and has no room for the extra headers.
  `mtu-of-a-bad-path` went from 0.35 to 0. Replaced by [the MTU of each hop](mtu-of-each-hop.md).
- **Samples of recoded packets** wait in eight places for each stream, so those for a silent stream block no others.
- **The four recoding requests** go to the four busiest streams, and only those count on the relay.

## Lower effort, and one more repeat
**The problem.** In 39 of 125,000 swarm runs at 9acc6c6, other streams cost a stream of high priority its 99.9%. Strict priority in the sender's queue is not enough,
because the other streams also reach it in three ways outside that queue.

| how | rule |
| --- | --- |
| An upload keeps a short queue in the network full. The controller takes 120 ms to believe it, and never sees a queue of 3 ms. `copies` has no controller | Low priority is *lower effort*: it slows down at the first report of a queue, under any policy (`path/lower_effort.rs`) |
| A full packet blocks a thin path for longer than the commands' slack, and a burst of 2 ms takes much of a short slack | A stream leaves such a path to the higher priorities while a better one works. Lower effort gets ahead of its rate by a sixteenth of the slack at most |
| Until a report comes, no sender can know of the queue. Each packet in front also shortens the time between a command and its last repeat | Where other streams are most of the traffic, a small urgent stream gets one more repeat, as its last. Its repeats then do not wait for a proven rate |

Such an urgent stream, small or not, also passes the congestion window and the repair limit, which the others have used up.
Whether a stream is small enough to be repeated is judged without the other urgent streams.
With the first two rules, 13 of 45 failing seeds still failed. A stream that waited for a report also hid the time at which another stream's repeat was due, so that repeat could leave late.

**What it costs.** An upload offers 48 Mbit/s on one path of 40, beside 100 commands a second, for 10 s. These are single runs, with the share of the upload that came and the commands that missed.

| path | before | no lower bound on the limit | chosen |
| --- | --- | --- | --- |
| clean | 79%, 0 | 79%, 0 | 79%, 0 |
| 2 ms of jitter, 5% lost in fades | 74%, 5 | 69%, 5 | 71%, 5 |
| 3 ms of jitter, 5% lost at random | 75%, 0 | 31%, 0 | 53%, 0 |
| 6 ms of jitter, 1% lost | 73%, 0 | 14%, 0 | 59%, 0 |
| 20 Mbit/s that swings by half | 35%, 110 | 26%, 21 | 27%, 24 |
| 20 Mbit/s that stalls | 37%, 69 | 33%, 74 | 35%, 61 |
| 20 Mbit/s shared with TCP in one queue | 20%, 0 | 3%, 1 | 10%, 1 |

So an upload pays on a jittery path and beside TCP, where the commands gain nothing. An operator who minds that gives it normal priority, which these limits leave alone.

| option that lost | why |
| --- | --- |
| A slow start for low priority, from zero | Not built. `bulk-starves-commands` needs its full rate within half a second, so the rate must double in each round trip, and that overfills a queue of 10 ms as well |
| A lower bound from the best delivery rate (bd82aa7) | **A mistake that reached main.** A light stream was held to the mean rate that it had happened to send, and stalled in about 50 of 150,000 swarm runs. The bound is now 64% of the controller's rate, so with no `rate` the limit acts only once the controller has measured one |
| Backing off at any level queue of 1 ms, with no loss | The upload fell to 47% on the path with fades, where it has 71% |
| Backing off after three lossy intervals, whatever the delay | Too late for a queue of 3 ms, and on a path that loses by itself the limit never rose again |
| Two such intervals with a queue | The upload kept 62 and 51% on the two jittery paths, but three of eight seeds still failed |
| The extra repeat at three quarters of the window | A fade of 10 ms took all four packets when the window was 12 ms |

## Bursts, and the last failures of the swarm
**The problem.** The pacer's burst went from 2 to 4 ms (0bc24c7), so that a frame leaves in one send. Commands then waited behind that burst in the link's queue, where priority
does not reach. Beside video on a link of 25 Mbit/s and 8 ms:

| the commands' deadline | burst of 2 ms (e54722b) | 4 ms | now |
| --- | --- | --- | --- |
| 12 ms | 0 missed, p99 10.6 ms | 12.3% | 0, p99 9.3 ms |
| 13 ms | 0, p99 10.5 ms | 1.9% | 0, p99 9.3 ms |
| 60 ms | 0, p99 10.6 ms | 0, p99 12.5 ms | as e54722b |

**The rule.** Beside a more urgent stream, a burst is at most a sixteenth of that stream's slack, and at most 2 ms. A stream with nothing more urgent beside it keeps its 4 ms,
if the link is fast enough to send half a frame in that time. The price is wake-ups: with commands of 13 ms, the sender has four times as many.

**What we got wrong.** We first gave each stream its own burst. An upload with a longer burst than a stream of normal priority then never let the backlog fall far enough for that stream, and 27 swarm runs stalled.
The burst now belongs to a priority, and never grows as the priority falls. With only the sixteenth and no cap of 2 ms, commands of 60 ms still lost 1.1 ms at p99.

The swarm's other failures of the new demand each had a cause of their own. Each file is in `tests/found/`, and fails without its rule.

| file | cause | rule |
| --- | --- | --- |
| `burst-overflows-a-thin-path` | On a slow link, 4 ms is two packets. That saved no sends, and overflowed a queue of 3 ms | A link below 23 Mbit/s has a burst of 2 ms |
| `commands-catch-up-with-long-packets` | A short packet catches up with a long one at the second hop, whose queue was shorter than the long one | An urgent packet waits at the sender instead, as control packets do. That adds no delay if the hops are equally fast |
| `urgent-streams-share-the-repair-limit` | One urgent stream used up the proven rate | Each is planned as if it had the repair limit to itself |
| `first-commands-have-no-repeats` | Repeats waited for a proven rate, for up to 300 ms | On the quickest path they wait only after congestion |
| `urgent-stream-on-a-lone-path` | A path that repairs its own fades gave one repeat | An urgent stream gets two there, if they fit |
| `video-fills-the-second-copy` | Under `copies`, other streams filled the slow path that the commands needed | A small urgent stream is repeated under every policy |
| `budget-leaves-an-urgent-stream-bare` | A stream just too large to be repeated had no redundancy within its `budget` | An urgent stream may always use 30% of its best path |
| `upload-queues-in-a-short-slack` | A queue of under 3 ms was ignored, where the slack was 7 ms. And the limit grew during a silence, so each new upload overshot | Lower effort gives way at a quarter of the slack, starts at 72% of the rate, and grows only while it is used |
| `path-left-to-a-stream-that-cannot-use-it` | A path that is too long for the commands has no slack, so every packet seemed to block them | A path is left only to a stream that can use it |
| `urgent-stream-of-an-eighth-of-its-path`, `lossy-path-counts-as-cover` | A stream just too large to be repeated got only the planned repairs, and those waited for a proven rate. Five of the last 8 failing seeds had such a stream, and we traced two | Where no other path covers a lossy one, an urgent stream of up to a quarter of it is repeated. **That costs the other streams up to half of that path** |
| `jitter-on-a-path-with-no-data` | Jitter on the first control packets was taken for a growing queue, and cut the capacity from 20 to 0.6 Mbit/s | A delay that holds under 400 of our bytes does not start congestion |

## Two findings of a review
**A long deadline hurt the video.** At a cut, a `lean` transfer with a deadline of 2 s resent its whole window, and its sources went before the video's copies. It now resends only what the last
Tally does not cover. And a stream's repairs wait only for sources whose deadline is no longer than theirs. We did not measure the two rules apart.

**A rare log counted as an upload.** Any second priority cut the queue that the video may have, and the log starved as lower effort. Streams with under 5% of the traffic now cause neither.

| case, four seeds | before | after |
| --- | --- | --- |
| video beside the transfer, one cut | 0.32 to 0.52 | 0 to 0.013 |
| the same, a cut each second (`found/transfer-resends-its-window`) | 0.54 to 1.28 | 0 |
| video beside the log, on jittery radios (`found/log-counts-as-an-upload`); alone it misses 0.002 to 0.005 | 0.007 to 0.060 | 0 to 0.020 |
| the log | 0 to 25 | 0 |
| video beside commands, with 15 ms of jitter; alone 0.01 to 0.03 | 0.07 to 0.22 | the same |

The last row is the price of the shorter queue in front of the commands.
