# H12. Packets that overflow the tunnel's device are never counted

Status: fixed

**How it showed.** Each end of a tunnel was paused in turn. Of 3,000 packets 1,099 came, 793 were reported lost, and 1,108 were neither.

**Cause.** The device held 500 packets, and nobody read its counter of drops. The adapter also ignored a full queue between two workers, and a
packet whose stream was not open.

**Fix.** There are two parts.

- Each of the device's queues holds 4,096 packets, which is about what a gateway's socket holds. They are read after the stall, and become numbered losses.
- What is dropped all the same cannot get a number, because its peer and class are unknown. It is counted in `hawser_refused_messages_total`,
  and logged in `refused` lines with no stream. The same goes for the two other drops. The device's counter is read from `/proc`, and only after a backlog.
  A netlink request could make the worker wait for a lock of the kernel.

**Tests.** `tunnel::drops::each_packet_of_a_paused_end_is_numbered_or_counted_as_refused`, with 3,000 and with 10,000 packets. No test fills the queue between workers.

**The first case** (`cases.py H12`): 1,082 came, 1,918 were reported lost, and none was neither. It passes through the first part alone.

**Cost.** The kernel may hold eight times as many packets for a worker that stands still. It adds no delay to a worker that runs.
