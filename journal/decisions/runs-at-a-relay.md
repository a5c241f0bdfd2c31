# A relay takes whole runs, and fetches their state ahead

## The problem

In `250-cranes-both-ways` the relays took 1.03 of 0.3.0's time. At full size that was 43% our code, 32% sending, 19% reading and 6% waking.
By source line, about 11% was the first touch of a trunk, an entry, a flow or a token, and 4% the first touch of each datagram behind a dynamic iterator.

## What each step gains

Each was switched on and off every 100 ms inside one process, whose processor time was summed for each state. With no change that gives 1.002 and 1.006, where two runs differ by a tenth.
The lab had 28 cranes and the fibre cut. The figures are for the two radios' relays.

| step | time, as a ratio | |
| --- | --- | --- |
| runs as the kernel has joined them, with one look at their owner | 0.98, 0.98 | kept |
| a run's later datagrams skip the search for their trunk | 0.99, 1.01; 0.98 in `bench relay` | kept |
| each end's footprint, fetched one run ahead | 0.93, 0.94 | kept |
| the same, three runs ahead | 0.975, 0.974 | |
| all three with no trunks, 20 cranes | 0.97, 0.965 | |
| batches of 8 runs, so that their buffers stay warm | 1.03, 1.03 | |
| sending after 64 KiB in place of 256 | 1.01, 1.01 | |
| the inbox on huge pages | 0.99, 1.02 | |
| no passes for commands between turns | 0.965, 0.975 | commands would wait 1 ms longer |
| turns of 2 ms whatever the slack | 0.97, 0.84 | they take a millisecond from the microwave's last repair |

A footprint has about 60 lines. It is noted at each hop report, so a record pays nothing for that.

## At full size the bars are missed

On a machine with all 32 cores busy, most of that gain did not show. These are of 1767e288, three runs each by turns with 0.3.0. That build had the new line, and still the relay's old shedding.

| | bar | 0.3.0 | now |
| --- | --- | --- | --- |
| `both-ways`, the relays | | 1 | 1.02, from 1.04 |
| no trunks, 128 cranes, µs a message | 0.80 | 15.5 | 14.3, or 0.92 |
| `bench relay --threads 1`, window 64: dropped, % | 0 | 2, 28, 7 | 20, 7, 10 |
| recoded, thousands a second, of 75 | 75 | 6 to 10 | 28 to 49 |
| window 256: dropped, % | 0 | 1, 18, 0 | 27, 23, 20 |

The probable reason is that sibling threads already fill each other's waits, so only less work helps there. That was not proved.

## Where the time goes

Of 8.1 µs a message in `both-ways`, before these steps. A message is 2.2 datagrams and 0.28 sends.

| | µs | floor | what stands in the way |
| --- | --- | --- | --- |
| sending | 2.6 | the same | A send takes 9 µs with its delivery on loopback. Three in four carry commands or control packets to one crane |
| reading | 1.5 | 1.2 | The copy is 0.55. The rest is spent for each run |
| waking | 0.5 | 0.2 | A turn costs up to 60 µs, since it starts cold. Its length is bound by the deadline |
| cold state | 1.2 | 0.4 | These steps. A flat table of flows would have a quarter of the lines |
| tags | 0.4 | 0.2 | Each waits for its own rounds. Two at once were not built |
| copying, packing and decisions | 1.9 | 0.7 | No line has over 0.5% |

The floors are estimates. The kernel alone is over half, so no change to our code can give 0.60. Fewer sends must come from the ends.
