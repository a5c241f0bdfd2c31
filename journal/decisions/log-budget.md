# One budget of log lines for a process

## The problem

Each stream had limits of its own, and the units turn journald's limit off. An overload of 1,000 streams wrote 132,000 lines in 25 s.
At that rate, journald's cap on its size soon removes the host's history.

To see which lines those are, a sender and a receiver with 1,000 unframed streams each were put on one busy core, and offered 100,000
messages a second for 25 s. Each row is one run. It includes 3,000 lines of starting and stopping.

| | sender, lines | receiver, lines | MB, both |
| --- | --- | --- | --- |
| a4f87b33 | 131,256 | 156,556 | 40.9 |
| with the budget | 15,872 | 16,188 | 5.1 |

The first guess was that losses made the flood. They were under a third of it. **Over 60% were `link_down` and `link_up`,** and
every stream was within its own limits.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| journald's own limit | it drops whatever comes last, reports of losses included |
| one token bucket for all streams | the stream that is polled first takes every token |
| a limit in the thread that writes | a quiet stream's first line would wait behind a thousand others |
| **a bucket for each stream, in which a line costs more the more streams are writing** | chosen: it is fair with one shared counter, and a quiet stream's first lines leave at once |

A summary keeps only the newest epoch, so lines about epochs and controllers do not wait for the share. They still have each stream's own
limit. A fault that ended the epochs of all streams again and again would therefore still write many lines. This overload ended none.

## Reports do not wait

For an unframed receiver the log is the only report of its losses, and they are promised within 100 ms. Three designs put such streams under the budget, and each broke that promise.

| design | what happened |
| --- | --- |
| the share applies at all times, and a merged line lists its runs | 250 quiet cranes that each lost one message in 0.8 s used it up. Their `lost` lines waited up to 9.7 s, and a kill left 124 of 6,000 losses in no line. With a4f87b33 the longest wait was 3 ms |
| the share applies only in a flood: over 10,000 events, and 1,000 a second | 1 ms in that run, and 29,015 lines for the receiver above. But a failover of over 250 cranes is a flood, and lines then waited up to a minute: [D14](../bugs/fixed/D14-reports-wait-in-a-flood.md) |
| one line reports many streams (not built) | every reader must change. It saves little: each stream in trouble still needs its name ten times a second, which is a third of a line's bytes |
| **they have no share, and a limit merges but never holds** | chosen |

The wrong guess was that the two aims could both be kept. A thousand streams that keep losing need 10,000 reports a second, whatever the format.
So such a receiver writes as much in an overload as a4f87b33 did, and `framed` is the way to a short log. Senders, tunnels and framed receivers keep the budget.

A loss goes to the writing thread at once. That thread pauses for 1 ms after each round, and a stream over its own limit gets one summary a round, which lists its runs. So a hostile
peer still gets only a few thousand lines a second, and nothing depends on the worker's next poll, which can be 50 ms away.

A line that left with no room once ran up a debt with no bound, so its stream stayed silent long after the flood. Such lines are now free.
