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

## No number is lost

Merging kept the count of losses, but not which they were. For an unframed receiver the log is the only report, so it had a limit of 1,000
lines a second, which no budget could include. Now its merged line lists the runs. A line leaves when it has 1,000 runs, whatever the budget says,
so the bytes still grow with scattered losses, by about 12 for each run in place of 150.

The cost is delay. With 1,000 streams writing, a summary of four lines comes every 40 s, and SIGKILL loses what was still waiting.
Each line has the time of its first event. Frames and metrics do not wait.

## Reports wait only in a flood

At first the share applied at all times. That was wrong: 250 quiet cranes that each lost one message in 0.8 s used it up. On real processes their `lost` lines
then waited up to 9.7 s, and a kill left 124 of 6,000 losses in no line. With a4f87b33 the longest wait was 3 ms.

Unframed receivers now need their share only while they together exceed 10,000 events and 1,000 a second, which was one stream's limit before.
The longest wait in that run is 1 ms. The overload above writes 19,171 and 29,015 lines, and 7.3 MB. [D14](../bugs/open/D14-reports-wait-in-a-flood.md) is what remains.

To let the alarm `overloaded` start the limit was not built: the receiver of an overloaded sender has no alarm, and floods the log too.

A line that left with no room also ran up a debt with no bound, so its stream stayed silent long after the flood. Such lines are now free.
