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
