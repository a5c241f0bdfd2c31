# A gateway waits for the kernel's receipt

**The problem.** A send succeeds while the next hop does not answer ARP, and the kernel holds the datagram for up to three seconds ([T21](../bugs/fixed/T21-waiting-for-arp.md)).
Version 0.2.0 (a4f87b33, `adapters/unsent.rs`) guessed what had become of it from the neighbour table. Five expected failures showed it wrong, and its netlink requests ran on the worker.
It also turned another host's "port unreachable" into a `lost` line for the last batch, which could name a delivered message ([O1](../bugs/limits/O1-no-listener-no-numbers.md)), and it ignored all other ICMP errors.

| option | outcome |
| --- | --- |
| ask for the neighbour's state after 10 ms (0.2.0) | silently late: 96 commands through an IPv6 next hop, and 7 of 8 at an epoch's end. Silently lost: 38 to 54 of a burst of 200 |
| send only if the next hop is resolved | not built. It repeats the kernel's routing and races with it, and without privileges only a datagram starts ARP |
| **one datagram without a receipt** (`SOF_TIMESTAMPING_TX_SCHED`) | nothing silent in any of those cases. In a trial, all of 100,000 receipts had come when the send returned, for about 1.4 µs each |

It costs the batches towards another host. One message of each outage can still arrive three seconds late, with its line. Behind a router nothing is seen: of 150 messages in an outage there, 89 were late and 11 lost.

On real processes, with 2,000 messages a second and three outages, each of 28,000 arrived in order or had its `lost` line. Four were named late, against 57 in 0.2.0.

## What the trial did not have

- **All two-way clients share one socket,** so the rule holds for each host, and receipts are told apart by `SOF_TIMESTAMPING_OPT_ID`. Whether a send that fails takes a number depends on where it fails, so the numbers restart after one.
- **A receipt comes with the first fragment.** The next message overtook one of 60,000 bytes in 4 of 658 outages, and one of 20,000 in none of 724. To spin until the socket is empty still failed the test in 8 runs of 10.
  So what follows a long message waits 2 ms, and then for the next message or maintenance. That can cost 50 ms, once for each outage.
- **No receipt is not always a loss.** A full receive buffer drops receipts, and a fragmented datagram may get none. Such a message is `late`, unless "host unreachable" comes for it.
- **On loopback a whole batch was blamed** for one error. It now goes one GSO run at a time, since a run finds its listener or fails as one.
- **An IPv4 datagram leaves without DF,** so a narrow link behind a router drops none.

**A wrong guess:** that errors go on while messages fail, so that five quiet seconds may end the alarm. A Linux router with an `unreachable` route answered 2 of 500 datagrams in five seconds, and the stream
was shown as `ok` again. Such an alarm now lasts for a minute.

## What a gateway costs

Little of it is the gateway's own code. In a profile of 32 cranes with video, reading datagrams took 11% of the sender, and sending them 18% of the receiver. The 0.4 `getsockopt` calls for each message went with 0.2.0's guesses.

| change | gain |
| --- | --- |
| a frame's `valid_until` is converted once for each batch | five readings of a clock for each batch, in place of each message |
| an unframed gateway keeps one netlink socket for each thread | two of a question's four system calls, and a buffer of 32 KB |

Neither was timed. That question stays on the worker, since a message must not leave before its room is known. It takes no lock that a driver holds.
Not built: to read a loopback socket's errors only when it is ready, which would save 1.4% of a receiver, but could blame the wrong run. GRO at a sender's gateway counts a dropped run as one datagram, so its messages would get no numbers.
