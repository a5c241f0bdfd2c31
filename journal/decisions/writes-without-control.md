# Nothing that was written without control arrives

**The problem.** A console wrote to a PLC over TCP in the tunnel, while another console had the crane, and closed its socket. After its next take the PLC got that write, 6.6 to 14.3 s old.
The tunnel had dropped every packet in time, but the console's kernel sent the bytes again.

| option | outcome, by reasoning |
| --- | --- |
| destroy the host's sockets with `SOCK_DESTROY` | misses hosts behind the console, and a console that is cut off or not running |
| remember the connections that sent without control | a repeat can wait out the whole gap, and a restart loses the list |
| reset every older connection | safe, but ends downloads, which the manual promised would outlive a hand-over |
| **let data pass only on a connection whose SYN was seen under the present control** | what is forgotten fails safe. Segments with no data pass, so a download goes on |

Both ends apply the rule. The crane sees every change of control, and the console can fail the write at once.

**It costs** a new connection after each change of control. A crane that lists its consoles cannot know what happened just before its process started, so its restart counts as such a change.
A connection that is reset while the console has no control stays half open at the PLC, which nothing can tell. `keep_tcp` turns the rule off.

## Across a restart

At first a process that had seen no change of control passed the connections that it did not know. That was [H20](../bugs/fixed/H20-restarts-forget-a-write-without-control.md): not having seen a change is no proof that there was none.

| option | outcome, by reasoning |
| --- | --- |
| reset every unknown connection, and keep nothing | safe, but each restart ends the ssh sessions of a plain tunnel |
| save the time of the last take, and reset unknown connections for some minutes | a lost or old disk allows the write, and a closed window can hold one for any time |
| keep one mark in memory, "control has never changed" | the first process after a boot cannot know that, so it could never set the mark |
| save the term with the connections | a crane with no list makes a new term at each start, and an unheard release makes none |
| **keep the allowed connections in a file in memory** | the rule loses its exception. What is lost or damaged allows less |

Each end appends a line when a connection opens or closes, so a crash keeps it too. It removes the file at a change of control, and a console already at its command to release, which the crane may never hear.
A packet of an open connection costs nothing more.

**It costs** a plain tunnel its connections at a boot of either end, in a new container, and once at the upgrade. A connection that opened by another route is reset.
A service and a trial by hand have different memories ([H21](../bugs/fixed/H21-service-misses-a-trial-by-hand.md)), and the first version of this missed what happened in a trial. Marks for the device and for the endpoint's file mended that,
and still missed a run of another file with the same key ([H25](../bugs/fixed/H25-tunnel-misses-a-run-of-its-key.md)): they listed the ways in which a run could differ. Now a memory names the process that wrote it,
every connection that starts signs the marks of its key and its file, and only that process's direct successor uses the memory.

## The other places where a write can wait

| where | what stops it |
| --- | --- |
| a gateway's socket, or the device's queue, while the process stands still during a take | what came before the change of control is refused |
| TCP, after a release that never reached the crane | the take that follows tells the console's streams of a time with no controller |
| a `connect` that is still trying | it is refused at once, and a SYN that is repeated after the change is reset |
| the kernel's queue for ARP or neighbour discovery, on an Ethernet tunnel | for 5 s after the change, [what follows each answer](../bugs/fixed/G17-second-hosts-old-datagrams.md) is dropped |
| the library | nothing new: a send with no epoch fails, and each message is bound to the epoch of its send |
| QUIC, SCTP, a VPN, or an application's own retries | the end of their flow: see below |

## Flows of every protocol

An encrypted repeat looks like a new write, so only the end of its flow stops it. The guard reads each change from the runtime's spell of control, so a new desk ends flows too.

| option | outcome, by reasoning |
| --- | --- |
| end every flow that was seen before the change | a panel that sends from one socket and reads nothing would never reach the crane again, and has no way to learn that. A standby's panel would be shut out by its own take |
| drop datagrams whose bytes were seen before | misses encrypted repeats, and drops a joystick's second "stop" |
| **end each flow that has had an answer** | a protocol can repeat what is unacknowledged only in a session. Datagrams that go one way each stand alone, and go on |

The sender gets "port unreachable". The flow stays ended until it has been silent for 150 s, which outlasts the repeats of TCP inside a VPN. The crane keeps each console's flows apart, since all hosts of a fleet have one address.

**It costs** a poller that keeps one UDP socket: it must open another after a change, or have its port in `keep_udp`. A VPN with fixed ports must pause for 150 s.

## A flow must be able to begin again

That rule shut out sound traffic: new sockets that got an ended flow's port ([VC2](../bugs/fixed/VC2-new-udp-sockets-are-refused.md)), and for ever all protocols with no ports ([VE5](../bugs/fixed/VE5-flow-without-ports-never-returns.md)).
It had ended flows with no way to see their successors. These options were weighed on paper, and the bold ones built.

| to know a new UDP socket by | outcome |
| --- | --- |
| the IP id, or the flow label | each system counts in its own way, so a jump proves nothing |
| a probe to the port | an open socket would get bytes that nobody sent |
| a look at all ports at the change | thousands of questions stall a worker, and the crane sees changes that the console does not |
| **the kernel's cookie of the socket, at each datagram** | one `sock_diag` question, as at a gateway. It goes to the crane after the end of the IP packet, where it cannot be lost by itself |

| for a protocol with no ports | outcome |
| --- | --- |
| refuse it for some seconds | TCP inside it repeats for minutes, so that costs traffic and stops nothing |
| a list in the file | the default would stay wrong |
| **judge the flow inside it, or its session's number; with neither, pass it** | whatever is refused can be opened again |
