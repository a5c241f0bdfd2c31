# Placing connections on threads by their load

Moves are now deleted (d1d6d5e9 has the code), because [they can lose messages](../bugs/fixed/A2-move-drops-queued-packets.md).

**The problem (Z2).** A group of 32 ids was tied to one thread, whatever it carried. Ten neighbouring cranes at 100 Mbit/s filled one thread of four, and the only remedy was to renumber them.

## Options

| option | outcome |
| --- | --- |
| Stripe the ids over the threads | Not built. It follows no load, and with eight threads a trunk has 4 members in place of 32. We estimated 8% more time for every port, also an even one. |
| Many small workers, which the kernel or a pool schedules | Not built. It needs no protocol at all, but each worker has its own sockets, so system calls grow fourfold with workers of 8. |
| Move the connection, and open new trunks afterwards | Tried in the test, by sending in the new trunk at once. A trunk takes two round trips to open. On one path of 25 ms, 171 of 2,004 messages were lost. |
| Let the old thread pass datagrams on while the new trunk opens | Not built. It needs a stub on the old thread, and an opening that does not attach. |
| **Own sockets first, then move them too** | Chosen. That test loses nothing. |

A move has three steps. The connection opens trunks on sockets of its own, and sends in the old trunks until the relay has answered. It then goes to the other thread with those sockets, in which
datagrams wait meanwhile, so nobody else notices. Last, it joins that thread's shared sockets in the same way as in the first step. The wire format is unchanged.

A relay moves no attachment to a trunk that is older than its present one. So the trunk that is joined is renewed first, which costs its members a key exchange.

## When

Every 400 ms, one thread asks each worker for its processor time and its connections' counts. A connection's part of the time is taken to be its part of the records, so the workers measure nothing new.
A thread over half of a core gives away the connection that best halves its gap to the idlest, while that leaves the new thread 0.15 below what the old one was. So nothing comes back.
An even port, or one with a reserve, never moves, and keeps its trunks of 32.

The default number of threads was at most the number of groups, which left nowhere to move to. It is now at most the number of peers.

## Results

Ten cranes of 100 Mbit/s and eight light ones, all in one group, on four threads. One run each, on ten cores of a busy machine.

| | the centre's threads, cores | its `overloaded` alarms | heavy video missed |
| --- | --- | --- | --- |
| 944c5091 | 0.99, 0.04, 0.04, 0.04 | 3 | 0.33% |
| with moves | 0.52, 0.39, 0.38, 0.36 | 0 | 0.57% |

The misses did not fall. The rig plays five heavy cranes in one process with `threads = 1`, and that one raised `overloaded` in the second run.
Four threads take half as much time again as one full one, since their batches are smaller.

## The lab's NAT

With moves, 250 cranes of small messages missed 0.3 to 0.5%, where a4f87b33 missed 0.02%. Longer turns were suspected first, but the simulator showed no change. The misses were in a few streams, and those were exactly
the ones that had moved at the cranes' end. The lab gave a crane's hop one mapping, so its two sockets took each other's replies. No real NAT does that. With a mapping for each socket, two runs on a busy machine missed 0.03 and 0.04%,
and no moved stream was among the worst.

## Overload as a signal, tried and removed

On a machine with no free core, an overloaded thread got only half of one, and so gave nothing away while three others were idle. In 00d98f78 a thread that has paused streams for a whole interval counts as full.

| missed, % | before | with it |
| --- | --- | --- |
| `uneven-port` on a quiet machine, by turns | 2.0, 3.0, 2.1 | 2.1, 3.5, 2.2 |
| the same at half the rates, where it should not act | 0.021, 0.005, 0.006 | 0.005, 0.15, 0.42 |
| eight cranes whose first thread shares a core with six loops, on a busy machine | 29, 40, 50 | 32, 58, 66 |

It gained nothing. On the quiet machine nearly all misses come in the first second, before any measurement could end. Placing connections by their paths' rates at the start would be the next thing to try.

## By the paths' rates, at the start

That is what is built now. Each thread starts with its groups. One whose paths have over 4 Gbit/s, and over 1.25 times the mean, gives its fastest connections to the idlest threads. An even port keeps its trunks of 32.
4 Gbit/s are 35 cranes, which take about half of a core with the fibre cut. Three busy neighbours and four light ones, on three threads, used 12, 7 and 7% of a core in the lab.
At full size `uneven-port` missed 0.12, 0.23 and 0.75% of its video and no command, where 0.3.0 missed 27 to 30%. The bar is 0.1%.

| option | why not |
| --- | --- |
| Place each peer as it is added | A peer that a reload replaces may still be leaving its old thread, and a relay refuses a trunk that is older than the attachment's. To remember every id for that would grow without end |
| Place whole groups only | The four busy cranes of `uneven-port` are in one |

## Not done

- A peer that is added later stays with its group, and a rate that a reload changes moves nothing.
- Relays, and their threads, still follow the group.
- A connection stays if it listens, or has a tunnel or a two-way stream.
- Only relays hold a peer to its rate. An end limits its work by that rate, and not its bytes.
- The warning of `check` and `fleet` leaves out peers with one path or over 1 Gbit/s, whose rates are those of local links. `fleet` knows a host's threads only from `threads`.
