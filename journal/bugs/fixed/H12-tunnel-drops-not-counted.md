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

## The attack

**A stop with a full queue lost packets with no count.** A turn reads 500 packets, and a stop or a reload waited for two turns, which was enough for the old queue only.
It now waits for as many turns as a full queue needs. With that alone `a_full_queue_of_the_device_gets_its_numbers_at_a_stop` still failed in 9 of 12 runs on two busy cores:
a worker could answer two calls with no turn between them. It now takes only the calls that already wait. The test then passed 38 of 38 such runs.

**The longer queue is not fitted to the case, and makes no packet late.** With 10,000 packets every one is numbered or counted. A packet's deadline runs from when its queue was last seen empty,
and that time does not move while a backlog is read. The new `no_packet_that_has_waited_out_its_deadline_in_the_device_is_delivered` holds this for 4,000 packets. It passed at once.

By reading only: if an operator shortens the queue to under 500 packets after the start, its drops are not counted. Not tried: a full queue between two workers.

**A third review** read the further turns and the change to the workers' loop, and found no fault. A call that comes meanwhile wakes the worker again. The test with `pause` is as strict as before.

## Why the rest can have no number

The kernel drops such a packet before any program has read it, and keeps only a count for the device. Two runs in which it was for different peers leave the same count, so a number or an alarm at any one peer is false in one of them.
