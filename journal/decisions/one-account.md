# One account for each drive

**The problem.** The monitor measured connections, and a drive spans several. A blind driver's crane was `good` (XO2, XO10, XO11), and a gap of 1.3 s was stored as 20 s (XO9, XU5), or at the wrong time (XU4).

## Who knows what

A desk knows what its applications get, by whichever connection. A crane tells its sender what its own get. So the account is at the desk, and the host that has the crane is told.

| option | outcome |
| --- | --- |
| Bound each connection's incidents by the time in which it has the drive | Not built. It mends the lengths, but a host still knows nothing of a blind desk |
| A second kind of incident, which the desk's adapter logs | Not built. Each gap would have two lines, and two formats in the store |
| Counts of each stream in each note | Not built. A note grows with the cameras, and one sum would hide the commands behind the video |
| **A gap's times, and one time for each direction's other misses, given to the connection's recorder** | **Chosen.** The status, the alerts, the incidents and the seconds already come from that recorder. The store's format stays |

A miss counts as one message's time of its stream, and the worst stream counts in each second. That total only grows, so a lost note costs nothing.

## What the test found

`under_random_faults_the_monitor_is_within_a_second_of_the_applications` plays 1,200 faults of ten kinds, on both routes, in virtual time. The accounts and the recorders are real. The connections are a model, so the outside tests' scripts were played too.
Its first run had 287 findings, of three causes:

- A stalled desk's losses counted once as misses and once as the gap. Misses now wait until it is clear that they are no gap.
- A host hears of a gap half a second late, and the seconds that were over kept their rating. The next seconds now have that time.
- Ten seconds with a tenth lost were an incident with a `gap_ms` of one second. Single losses no longer add up.

## What stays

- A gap of under half a second shows only in its connection's figures, and a hand-over of that length in none.
- A change of desks still excuses the messages that it names late, since no receiver can tell those from a true correction.
- A desk's counters are still shared out among its connections' streams, since a counter must not fall.
- A silent camera makes its crane unavailable, and is no incident, since no message was missed.
