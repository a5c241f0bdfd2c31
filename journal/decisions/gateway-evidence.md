# A gateway confirms a message only on evidence that the socket has got it

**The problem.** A gateway asked `sock_diag` for the application's socket and its room, sent, and confirmed. Three things lie between a send and that socket, and each lost messages that counted as `received`:
[another core](../bugs/fixed/FD3-steered-loopback-overflows-silently.md), [a NAT rule](../bugs/fixed/FD4-published-port-counts-as-received.md), and the input firewall.
Linux counts no arrivals for a socket, and a service has no right to read the rules.

| option | outcome |
| --- | --- |
| look at the socket after each send, and confirm if it has grown | not built. It doubles the questions, and a quick reader, or RPS, leaves nothing to see |
| a probe that follows the message | not built. What passes the same rules reaches the application |
| count what is on its way against the room | not built. Nothing tells a datagram on its way from one that was read, so a quick reader would lose bursts on hosts with no RPS |
| call all of it `passed_on` | true, but it names nothing, and ends `received` for every gateway |
| **judge each 50 ms of messages together** | chosen: `adapters/evidence.rs` |

A round of messages is held until three things are known.

1. **Its way.** Once a second, and for a new socket, a send gets a receipt that has the packet's headers after NAT. If it has left loopback or has another destination, the socket that was seen is not the reader.
2. **The host has dropped nothing.** `InReceives` less `InDelivers` grows by each packet that a firewall drops. Each thread reads that once in 50 ms, for all its gateways.
   If it has grown, the drop may be any program's. Then sends are examined: one that is seen in the socket clears the rounds before it. Up to 200 a second for each thread have the count read just around them, and three or more such that vanish [name the rounds](#other-packets-drops).
   To name a round whenever the host had dropped as many was rejected: a port scan would then make sound commands `late`.
3. **The socket has dropped nothing,** 10 ms after the last send. The next send's question usually serves for that. This replaces the second question after each send to a crowded socket.

**What it costs.** No system call for a message. A busy stream has one `getsockopt` in 50 ms, and two `setsockopt` and a receipt each second. A reading of the host's count took 73 µs on 32 cores. That is 0.15% of a thread, and up to 3% while the host keeps dropping. The whole was not timed.
The sender hears of a message up to 60 ms later. A socket that overflows by another program's datagrams has about 100 ms of the stream named `late`.

**On real processes,** at 200 messages a second, alike on four cores, on one, and with RPS:

| the firewall drops | of 400 messages |
| --- | --- |
| the gateway's port | all were named, with the alarm |
| 500 other packets a second | none was named. After 36 to 91 they counted as `passed_on`, since one such drop fell within a bracket |

To ask for two such coincidences would keep `received` longer there, but would also count more of a rule's random drops as received.

**What stays** is in [the manual](../../docs/gateways.md#an-application-on-the-same-host). Only a counter of the socket's own, or the application's word, would make it exact.

## Other packets' drops

That table had a reader on another core, whose datagrams are seen in its socket. One on the gateway's core runs before the send returns. Then only the brackets speak, and a flood at the firewall fell into three of them in a row: [FD8](../bugs/fixed/FD8-other-drops-make-a-sound-stream-late.md).

| option | outcome |
| --- | --- |
| a fixed, larger number of samples | not built. Some rate of drops fills any number, and a slow stream would never get its alarm |
| an empty bracket beside each, as a control | not built. It costs a third reading, and packets on other cores would silence the alarm on any busy host |
| **ask how likely the samples are by chance** | chosen: `adapters/doubt.rs`. The count's growth and the brackets' lengths give that, with no further reading |

A way counts as blocked at a chance under one in ten million. That takes three samples at ten messages a second, and about five at 200.
**The cost:** while the host drops more than about 5,000 packets a second, its own included, a blocked way cannot be told from an open one. Its messages then count as `passed_on`, with no number and no alarm.
