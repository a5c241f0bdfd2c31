# Idle streams cost nothing

**The problem.** Every poll and every tick looked at every stream, and every control packet had a mark for each. A crane has six streams, and most are silent.

**The measure.** Instructions in a `Connection`'s calls at both ends, for each second of an idle connection on three paths. Callgrind counted them, as the
difference between 20 s and 220 s of the simulator.

| streams | e54722b | a631b10 |
| --- | --- | --- |
| 1 | 646,000 | 568,000 |
| 6, all one way | 1,236,000 (1.91) | 578,000 (1.02) |
| 6, three each way | 1,245,000 (1.93) | 612,000 (1.08) |
| 32 | 4,342,000 (6.72) | 675,000 (1.19) |

The bar was 1.2 for six. Time was not measured, and a cold cache makes each visit cost more than its instructions.

## The choices
- **Two sets at each end.** A poll visits the streams with live symbols. A tick visits those that had a message in the last 2 s. One set would not do: video
  has no live symbols between slow frames, and the less urgent streams would then plan with its capacity.
- **A sender must know that it may stop marking.** After a blackout, only a mark gives the last messages their numbers. So the receiver answers with a
  Tally, and a stream is idle only when that covers every message. The same frame tells the sender what share was missed.
- **Idle streams still mark, one in each tick.** That finds a receiver that has closed the stream, if its Stop was lost. It also keeps the 32-bit stamps readable.

These were decided by argument. The other options were not built.

## Marks that do not fit
The review suspected that marks which take turns make loss reports late. It is true, but rare. With 32 streams a mark came every 40 to 60 ms, and a report is late
only if two of them are lost. The frames that do not fit now follow at once, within an eighth of the path's rate.

Our first two tests for it passed at e54722b. Random loss was excused by the checker, and a long cut makes the path suspect, which sends control packets every 5 ms.
