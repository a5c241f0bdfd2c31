# One turn for ends and relays, on sockets and in virtual time

**The problem.** An endpoint's turn was 13 calls in a fixed order, written out in the runtime, twice in the simulator and in the
cost trial. A relay's was written in the service, in the simulator and in its overload tests. The simulated relay never said how long its
input had waited, so no scenario could overload one, and the swarm gave no host a thread.

| option | result |
| --- | --- |
| one function that runs a whole turn | Not built. The simulator must stop between batches, so that datagrams can arrive during a turn. |
| a host trait that lends its batch | Not built. The endpoint calls the host while it holds the batch, so the buffer cannot stay in the host. |
| **a `Turn` of four steps over a `Node`; the host passes each batch to a callback** | Chosen. It costs one dynamic call for each datagram. |

`hawser sim --json` was the same byte for byte on six scenario files, four with threads and two with relay faults. The 14 tests of a
relay's overload pass with their limits unchanged, though their relay now reads for up to 1 ms in a turn, as the real one does, and not one batch.
The runtime now maintains its sockets after a turn and not within it.

**What went wrong.** The first version cleared the relay's outbox after a read that had found nothing, with unsealed records in it. The six files
did not show that. The swarm did, within 600 seeds.

**Not done.** A simulated host that takes no time still gets each datagram between turns, because tests ask why that one was dropped. `TestEnd`
drives one connection by hand. The simulator reads 64 datagrams at once, and the program 32 coalesced runs.

**The swarm** now gives a tenth of its roomy scenarios a thread at the senders, the receivers or the relays, with a load of 0.2 to 4 and sometimes
preemption. Those runs demand no share, and every rule of the checker but the 100 ms for reporting a loss, which overload is known to break (D3, O9).
The tests play each such seed without its threads too, with all demands. A thread is at most 100 times slower than a real one. With a limit of 1,000,
28 of 3,000 seeds reported losses late, one never came up, and in seed 2681 a receiver that needed 2 ms for each send left messages with no number for 10 s.
That last case was not traced. The new overload control should be tried against all three, and the exception for late reports should then go.
