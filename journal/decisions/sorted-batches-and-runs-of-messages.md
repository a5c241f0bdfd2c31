# The receiver sorts its batches, and delivers in runs

The next steps are in [heads and deliveries](heads-and-deliveries.md).

## The problem

A centre mostly receives. With `250-cranes-both-ways` it took 9.6 µs a message, of which about 5.4 were the way in. The profile was flat.
Each message was a step of the reassembler, an event, a look-up in its adapter, and an entry in three ledgers. A trunk packs records
wherever they fit, so runs were short, and repairs overtook their sources and were decoded for nothing.

A prototype added a second, straight path beside that one, and believed most headers unchecked. It is not what was built.

## The design

- **One way to deliver.** `Reassembler::step` adds messages to a run until something else must be reported, or it has 16. That holds for
  ordered, unordered, steady, forwarded and long messages. `Event::Delivered` is a run, and every adapter takes it so.
- **One store of texts for each thread** (`Texts`). A symbol is decrypted there to authenticate it, and stays until the turn ends, in whatever order it came.
  A text that is needed for longer is copied. The pool of buffers and each stream's queue of texts are gone.
- **The rings account in ranges:** what is held, what is noted for a crash, and what has been taken.
- **A batch is opened as a whole, and then sorted** (`Sorted`). Each connection takes all its records at once. Those that have arrived together go in the order of their packet numbers.
- **Every tag is still checked, and every copy compared.** The wire is unchanged, and no header is believed.
- A datagram's records are parsed in one pass, and SipHash is fed words, so that its state stays in registers.

Delivery stays in the connection's visit, after the turn's reading and sending.

## The figures

`hawser lab` with 24 cranes of `both-ways` for 14 s, with rings, on five to seven cores of a busy Xeon virtual machine. The machine drifts by 5% between runs,
so the sender's time is given too: only SipHash changed there. These are few runs, and show no change in the misses.

| µs a message | receiver | sender | missed of 655,000 |
| --- | --- | --- | --- |
| before, with the new kernel for AEGIS | 10.24, 10.71 | 12.42, 12.93 | 11, 20 |
| with runs of messages | 9.67, 9.58 | 12.25, 12.30 | 4, 25 |
| and sorted batches | 9.49, 9.17 | 12.73, 12.73 | 56, 13 |

So runs of messages save about 0.5 µs, and sorting with the cheaper parsing and SipHash about 0.6.

Smaller steps were switched at random every 25 ms within one run, three runs of 24 s. The two settings with everything on differed by 0.15 µs, so that is the resolution.

| step | saves, µs a message | kept |
| --- | --- | --- |
| the order of packet numbers | 0.3 | yes |
| fetching the state of a batch's connections, in four steps | -0.1 | no |
| fetching a new symbol's place in the decoder | 0.0 | no |
| fetching the symbol that a copy is compared with | -0.2 | no |
| asking the application's ring only every 5 ms what it has taken | -0.15 | no |
| not comparing copies at all, against not fetching them | 0.05 | no |

The losing steps are in "Sort each batch by connection, and fetch their state together" (7d436857) and the commit before it.

The code without them, which also orders control packets and spares a gateway its allocations, has not been timed.

## What it broke

`a_stream_that_never_fits_is_tried_ever_more_seldom` fails on 3 or 4 of its 8 seeds. A try of the runaway stream either costs its neighbours nothing, or 0.5 to 1% ([L3](../bugs/open/L3-runaway-crane-is-let-back-in.md)).
With runs of one message, no sorting and no ordering, those 8 seeds pass, but 6 of 24 fail. With all three, 9 of 24 do. To switch off any one of them does not mend the 8.
So the fault was there before, but so few seeds cannot show that it has not grown. Why a try goes one way or the other was not traced.

## Where the time goes

In ns a message, from one profile each, sorted by the names of functions. The second was taken while the machine was about 8% slower, and still has the fetches.
A message brings 2.1 datagrams and 2.8 KB. The floors are calculated.

| | d1d6d5e9 | now | floor |
| --- | --- | --- | --- |
| ciphers and tags (SipHash is now inlined in the next two rows) | 1,200 | 690 | 400 |
| trunks and sorting | 740 | 930 | 200 |
| runs and the decoder | 1,260 | 990 | 300 |
| copies and comparisons | 580 | 330 | 300 |
| delivery | 1,180 | 830 | 150 |
| readings of the clock; the worker | 220; 280 | 220; 300 | 50; 100 |
| kernel, in both directions | 1,270 | 1,470 | 700 |
| commands, reports and ticks | 2,850 | 3,420 | |

**The way in is still about three times its floor,** and the centre's bar of 0.50 is not met by this work.

## Wrong guesses

- *Fetching ahead will hide the misses this time.* It did not, as [before](runs-at-the-receiver.md). The time moves to the fetches, so the core is waiting for memory's bandwidth or for the page tables, and not for one miss after another.
- *Huge pages.* They gave 8.57 against 9.24 µs in one pair, but the load's own time fell as much, and each process took 20 MiB more.
- *Belief in headers is needed.* It saved 0.65 µs in the prototype, whose tags were slow. A repair's tag now takes 0.13 µs a message, and the comparison 0.05 to 0.17.
  That is not worth a relay's false header, or a change of the wire.

## What is left

These are estimates.

| idea | µs | what it needs |
| --- | --- | --- |
| Relays skip what the centre has | 0.5 while the fibre is up | A skipped repair is now made whole again to check its tag, which costs more than to read it. It must be counted as shed packets are. After a cut nothing can be skipped: a receipt reaches the microwave's relay 5 ms after the packet |
| No visit after a skipped or recoded record with no news | not measured | It matters only with relays at the edge. Receipts leave early in such visits, so this may be why the prototype missed more there |
| A visit that only delivers skips the hand-over's state and the timers | 0.1 | |
| Datagrams that the kernel has coalesced share one envelope | 0.1 | A change of `Batch`, also for the relay |
| Flat lanes | 0.25 | Fewer lines touched, since fetching them early gains nothing |

Records are put in order only if they have one timestamp. On a link with no GRO each has its own, so that step gains nothing there.
