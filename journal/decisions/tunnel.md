# One device for all peers, a stream for each class, and the peers' addresses as in WireGuard

**The problem.** Hawser carried one-way UDP only, so no PLC protocol, RTSP camera or ssh worked. A trial with `socat` around two streams showed that a tunnel would do. But a ping beside a
download then took 53 ms in place of 17, and 2% of them were lost with the fibre cut, because all traffic shared one stream.

## Choices

- **Classes, and not a stream for each flow.** A connection has at most 32 streams, and a thin stream is the hardest to protect. The classes are declared once for the device, so that a centre's
  file grows by one line for each crane.
- **One queue of the device for each worker.** The kernel picks a queue by the flow's hash, and not by our peer. It remembers where a flow's answers were written, so TCP soon comes to the right
  worker by itself. The rest is passed on, at the cost of a copy. A steering program would need eBPF and another privilege.
- **The deadline starts before the read.** A device gives no timestamps. To start it at the read would make a packet silently late after a pause of the process. So it starts when the queue was last seen
  empty. An idle worker sleeps for 10 ms, which could cost 20 ms of the deadline, so a worker with a tunnel sleeps for 2 ms.
- **No learning for Ethernet.** The same table of prefixes holds MAC addresses. A crane can then not take another's traffic by using its address, and the table has a bound.
- **No library for the device.** It is one `ioctl` and three netlink requests, beside the netlink code that `hawser-io` has. Segmentation offload for TUN was not tried.

## Measured

At f05bdba, on an otherwise idle machine with 32 cores, three runs of `scripts/bench-tunnel 10`. The links have 8, 25 and 40 ms, 45, 40 and 30 Mbit/s, and queues of 100 ms. The radios
lose 3% and 5% at random, not in bursts. Each row has 2,500 urgent pings in each run, and none was lost.

| round trip, ms | median | p99 | download, Mbit/s |
| --- | --- | --- | --- |
| all paths, alone | 16.9 | 18.1 | |
| beside a download in `bulk` | 16.8 to 16.9 | 18.1 to 18.3 | 74 to 75 |
| beside one in `other` | 16.8 to 16.9 | 18.1 to 18.2 | 74 to 75 |
| fibre cut, alone | 50.6 to 50.7 | 60.3 to 60.4 | |
| beside a download in `bulk` | 50.4 to 50.6 | 58.5 to 58.9 | 53 |
| beside one in `other` | 50.4 to 50.5 | 56.7 to 56.9 | 51 to 53 |

The fibre is cut before these pings start, so the instant of a cut is not in them.

**200 cranes on one device**, each a process in its own namespace behind one bridge, each pinged 20 times a second, one with a download too. The centre had 44 MB, and used
18% of a core when idle and three cores under that load, on 32 threads. In two runs all 40,000 pings were answered.

**In the third run 600 were not, which is all the pings of three cranes.** The cause was very probably the test's bridge. It had no MAC address of its own, so it took the lowest of its ports', and that
changed as cranes were added. A crane that still knew the old one could send nothing until its ARP entry expired, up to 45 s later.

| the program of f05bdba, unless noted | runs | cranes that answered no ping |
| --- | --- | --- |
| 200 cranes, random addresses | 6 | none |
| the lowest address comes with the 197th of 200 cranes | 1 | 11: exactly those with the old address in their ARP table |
| with the 30th of 30; with the 28th | 1 each | 1, likewise; none |
| a8cb20f, 200 cranes, the centre up to 10 s late | 10 | none |

Nobody looked at the ARP tables in the first run, so its cause is inferred. We had also suspected the change of source ports, and found nothing. `program/tunnel/many.rs` now has this set-up, with a fixed address.

On a machine with more work than cores, the same set-up lost 18% of its pings. A worker that is not scheduled dates its packets to its last look at the device, and sheds them.
