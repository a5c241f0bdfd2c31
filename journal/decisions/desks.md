# Desks: the centre's host as a switchboard

**The problem.** The promises ended at the centre's ports. Two desks behind one host both drove one crane, nobody could watch, and a second connection started the deadline again: 12% came late with no report.

Where an assignment is kept, and how long it lasts, is **replaced** by [The crane keeps the record of its desks](crane-owns-the-record.md).

## The design

A desk is an ordinary peer of every host. All streams stay open, and what changes is their epoch, whose first 16 bits (its *origin*) name the far end. An assignment takes three steps, and each waits for the one before.

1. The host unplugs the old desk, and renews the crane's command streams with the new desk's number. The crane accepts them. A watcher needs no such step.
2. The host offers the desk a ticket. The desk leaves whatever it had, at any host, and renews its command streams with the crane's number.
3. The host renews the desk's video streams with the crane's number.

## Why it is safe

**No command from a desk without control.**
- A crane has one session, and so one host. There one lock guards the assignments, and each command stream has at most one source.
- The protocol delivers nothing of an epoch once it has accepted the next. The offer waits for that on every stream, so two desks never overlap, not even on different streams.
- A host passes on only a desk's epoch that began after step 1, for that crane. The desk refuses what the kernel stamped before that epoch began. So a pause carries no command into a later assignment.
- An assignment lives only in memory, and names one session of the desk and one of the crane. Only the connection's adapter owns a session, and the board has weak references. So all of the assignment ends with the first, and its control with the second, whatever ends them.
  The board used to guess that from the epochs, which it renews itself. Each stream with no epoch then needed a patch, and a crane that reloaded one stream lost its controller. Whether a crane is heard is now asked of its connection, when an assignment begins.

**No wrong crane's video.** A desk has one thread and one ticket. It shows an epoch only if that begins while it holds a ticket of that host, for the crane in its origin.
A host fills an epoch from one source only, since a renewal empties the queue.

**No stale offer.** A ticket is taken once, and only in its session. Offers travel in a stream with a deadline of 0.5 s, and none is sent after 1.5 s. So the clock bound proves that none arrives after the failure at 2 s. An earlier failure is reported only 0.5 s later, for the same reason.
A later change of the ticket, such as the loss of control, cannot fetch a desk back from another host.

**Nothing silently late.** A message goes on with the earliest time at which it can have been sent, so the two bounds add up. A loss goes on as a skipped number.
The first connection may correct its bound later. So the Upstream frame says how far that is checked, and the sum of its corrections. It confirms rather than warns: if frames are lost or the host dies, the last receiver names what was never confirmed.

**What is not promised.** A host that is cut off from a desk lists its old assignment until it hears otherwise. Commands that were written for the old crane may still reach it within their deadline, unless it has a new desk.

## The choices

The losing options were weighed by reasoning, and none was built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| new epochs | `Connection::renew`, one round trip | closing and adding the stream lingers for 210 ms. Epochs and numbers in a header of each message would repeat the marks, the losses and their timers above the protocol, and change every crane's gateway |
| telling the crane its desk | in the epoch, so each frame, line, ring and binding has it | a new event, which each of those would need, and which a full socket can drop. The price is a number in place of a name, and 48 random bits |
| corrections | times, through the existing `Corrected` | numbers, which need a new event in every adapter |
| a change | ends the old epochs at once, and names their last 150 ms as late | a clean end waits for the clock's check on both hops, which alone is over the 100 ms |
| a desk's ports | the UDP adapter, wrapped, so RTP and frames are written once | ports for each host |
| a crane that restarts | its controller becomes a watcher | to keep control: a paused host cannot tell that from a crane that has meanwhile had another host and desk |
| the right `watch` | only for desks that cannot control | for any desk: a host does not know whether it controls a crane elsewhere |

## Measured

By `tests/system/run desks-times`, three seeds each, in the build with assertions, on ten cores of a machine whose others were overloaded. Cranes are 8 ms from the host, and a quarter of the desks 5 ms.
A change took a median of 25 ms from request to answer, and at most 76 ms. The slowest come within a tick of the same stream's last renewal, and wait for up to two.

The hop is the median age of video at a desk in the host's room, less that of a like stream which ends at the host. At the low rate that depends on the two streams' phases by about 0.6 ms. Its tail was not measured.

| ms | 100 messages a second | 1,000, with no delays |
| --- | --- | --- |
| at first | 1.6 to 1.8 | 2.5, in one run |
| a desk lets no input gather | 1.4 to 1.7 | 1.6 to 2.0 |
| a host also sends in the next turn, at once, what it has queued on its own thread | 0.1 to 0.2 | 0.3 to 0.4 |
| the same, with one of the two hosts passing them between threads | 0.0 to 0.6 | 0.7 to 1.0 |

I had expected the hop to cost one turn's wait on average. But a message that is queued at the end of a turn waits for the whole of the next gathering, and then for the desk's.
What the further turns cost a full host was not measured. A thread with nothing to pass on has none.

`desks-whole-port` has 200 desks and 250 cranes, with 5 messages a second in each stream and no delays. It held through 10,008 confirmed random changes and 122 faults, with 102,662 messages delivered and 10,958 reported lost.
With a process for every crane it gave no verdict in three tries, since the cores were full. So 219 of the cranes share four processes, which are not killed.

Five faults were put into the code, to see the cases fail.

| fault | caught by |
| --- | --- |
| a correction is not passed on | `never-silently-late`, in `desks-hidden-pauses` |
| the deadline starts again at the host | `never-silently-late` |
| a loss is not passed on | `each-loss-numbered` |
| control outlasts the crane's session | `only-the-controller` |
| a desk sends what was written before its epoch began | nothing. Its socket is emptied before that anyway, unless it is paused within the round trip of its Open |

An outside check found two faults. The ports of desks on one machine were not compared, so one's video could be another's commands. And a command stream that a reload added was not plugged, although its desk stayed in control.

One hole was found by reading: a host that dies ends no epoch, so what it had not confirmed was never named. The receiver now names that after 0.8 s without a frame.
