# A cheaper lab

**The problem.** The lab's proxies and load took 18.5 µs for each message, beside the transport's 32. With a transport twice as fast, they would be over half of a machine.

Measured at e7393711 with 64 cranes of `250-cranes-trunked` for 4 s, on ten cores of a busy machine, by turns.

| µs for each message | proxies | sender | relays | receiver |
| --- | --- | --- | --- | --- |
| a proxy on each hop | 13.7; 13.7 | 11.5; 11.6 | 9.1; 9.0 | 12.1; 12.0 |
| `--no-trunk-proxy` | 8.5; 8.5 | 10.8; 10.7 | 8.3; 8.3 | 11.5; 10.9 |

The proxies gain 38%. But the transport also looks 7% cheaper, so the option is off, and is not for processor times. One of its six runs missed 3.9%, and the others nothing. That run was not traced.

It adds the trunk's delay to the radio's hop. So it moves an edge relay to the centre, and `250-cranes-edge` must not be played with it.
It refuses a trunk that has loss, jitter or a fault. The trunk's rate is dropped, and `sender_ratio` and `relay_load` are zero, since only the proxy counted them.

## No proxies

With `--no-proxies`, each socket for trunks gives what it reads to the link model, and takes back what is due. `hawser-io` has only the hook, and the model is not in the packaged program.
Both hops are played, so the relays stay where they are. One run each, as above but with the fibre cut after 2 s:

| | transport, µs | proxies, µs | missed | median delay | wire ratio |
| --- | --- | --- | --- | --- | --- |
| proxies | 30.7 | 12.6 | 0.023% | 28.4 ms | 3.14 |
| `--no-proxies` | 37.1 | | 0.025% | 28.6 ms | 3.14 |
| both options | 38.5 | | 0.012% | 28.3 ms | 3.28 |

**A wrong guess:** the review expected the links to cost 1 µs. They cost about 6: each of five datagrams is copied twice, and a socket is read once for its link and again when the datagram is due.
Both options together gain nothing, so they exclude each other.

## What is left to cut

Profiles of `250-cranes-both-ways` with rings and `--no-proxies`, on three cores of a busy machine. At d1d6d5e9, with 32 cranes, all took 35.5 µs a message.

| | share of the samples | mostly |
| --- | --- | --- |
| the links | about 11% | two copies of each datagram, of which the second reads cold memory |
| the load | 11.5% | Hawser's own library and readings of the clock. The checker is about 1.5%, and the traffic and payloads 1.1% |

Apart from copying, no function of the lab has over 2.5%. The proxies between machines are as flat, and mostly in the kernel. These were tried with 24 cranes, by turns. Other programs spoiled over half of the runs, and the table has the rest.

| µs a message | transport and links | load | |
| --- | --- | --- | --- |
| as it was | 47.0 | 6.45 | |
| the links release only on whole milliseconds | 46.3 | 6.50 | within the noise, since a worker already gathers its input. Not kept |
| the consoles wake once in 1 ms, and not in 0.25 | 46.9; 48.5 | 6.02; 6.22 | under 1% of all, and it would batch the transport's input for it. Not kept |

**A wrong guess:** that the links cause extra turns. The only change is a cheaper hash for finding a datagram's link, whose gain is too small to measure here.
The lab keeps nothing for a message once it is a third of a second old, and its timelines have at most 600 slots. With 32 cranes its own process held 26 MiB.

So the lab stays at about 8 µs a message. If the transport falls to 0.6 of its 27.5, then 500 cranes take 23 cores and 700 take 33. That is calculated.

## Counts

Times on a shared machine move by a fifth. `scripts/count-costs` counts instead, with a preloaded library, `perf` and callgrind.

| for each message, with UDP gateways | runs sent | system calls | KB moved | clock readings | instructions of logic |
| --- | --- | --- | --- | --- | --- |
| e7393711 | 1.00 | 1.22 | 27.6 | 30 | 34,500 |
| the bar, with rings | 0.65 | 0.25 | 12 | 4 | 12,000 |

The instructions are the simulator's, with one crane, and leave out ciphers, field kernels and copies. The runtime and the gateways are not among them.
