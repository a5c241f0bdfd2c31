# A desk reaches its crane's PLC through a tunnel on the desks' streams

## The problem

The tunnel and two-way UDP ended at the host. So Modbus, OPC UA and RTSP could not follow a desk, while any program on a host could write to the PLC of a crane that a desk controlled. We knew from an outside trial of a whole shift.

## The design

A desk and a crane each get a TUN device, and one more pair of the desks' streams joins them. The stream to the crane is one of commands. So the rules of control, the crane's record and both routes needed no change, and neither did the wire.

- **The epochs are the only judge.** An end passes packets while that stream has an epoch, and ends all flows with it. At the crane the epoch names the desk, and so the one source address that may pass.
- **A desk refuses all that waits in its device when its epoch begins,** before it tells its host that it is ready. So no timestamp decides, and a client may connect as soon as the command has returned.
- **Only the desk opens flows.** A late answer then finds no flow, at either end.
- **Each end resets its own host's TCP connections at once.** A PLC has few connections, and a client that only reads would wait for ever.
- **The stream back is for the driver alone.** A host plugs it only for the desk that drives, a direct driver does not copy it, and a crane does not move it to the host when that driver is silent.

## The choices

The options that were not chosen were weighed by reasoning, unless the table says more.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| how the bytes travel | IP packets | a proxy with a port at the desk. It needs no privilege, but a reliable stream above ours, buffers that outlast a release, and it cannot carry RTSP's UDP |
| the desk's address | one for each desk, never translated | one for all. A camera would then send the old desk's video to the new one's port. To hide it behind the crane's would spare the PLC a route, but needs ports to be translated, which breaks RTSP |
| the table of flows | one for an epoch, with no memory | the [host tunnel's guard](writes-without-control.md). That lets downloads, unanswered datagrams and restarts go on, by design. Here a request for one crane would be repeated to the next. Its parser, resets and device are used |
| old sockets | all UDP sockets that are open at the change, by the kernel's cookies, and each TCP socket that repeats a SYN which was not seen | only those that have sent, which spares a panel that was started early. That was built first, in "Let the desk in control reach its crane's PLC", and [missed what the device had dropped](../bugs/fixed/PL1-a-request-that-the-device-dropped-reaches-the-next-crane.md). Or a file in memory, whose loss would allow more |
| a desk that follows its crane to another host | its flows end, as its epochs do | to keep them while the grant is the same. The gate would need the grant, and the direct route already has no such gap |
| classes | one stream each way, with the commands' deadline | the host tunnel's three. Every crane at a host would have six more streams |
| the MTU | 1,500, so a full packet is two symbols | the largest that is not split. A camera that sets "don't fragment" and heeds no ICMP would give no picture |

## Tried

The first version let a write through after a confirmed release: the crane's kernel had held it while the PLC answered no ARP. A crane now drops such packets at each change. It cannot reach the queue of a router on the way to the PLC.

`program/tunnel/desks.rs` has mbpoll, pymodbus over UDP, and ffmpeg against GStreamer's RTSP server over UDP and TCP, on both routes. The direct desk's three connections outlive its host.
The cases `desks-orders-direct-` write to the PLCs on sockets that are kept after each refusal. They take each arrival's time from the PLC's kernel.

Six faults were then put in. The tests caught four: old sockets that pass, flows that do not end, no resets at a change, and a start that forgets the open sockets. A watcher that gets the answers was caught only once its test began with a driver through the host.
A desk that does not empty its device is not caught, since its port also refuses what is older than the epoch. The random cases caught the first. Once half their sockets were idle, one of the two caught the second.
An outside check then found three ways to a wrong crane or past a release: PL1 to PL3. Each came from trusting that the tunnel sees every packet, or that the PLC is the next hop.
On a starved machine the tests found [a fault of the rules of control](../bugs/fixed/DT1-an-assignment-succeeds-and-its-desk-has-no-crane.md).
