# A verdict for each message

**The problem.** With 1,008 cranes on borrowed machines, [99% of the seconds had a stall somewhere](../runs/whole-port.md). The lab left out whole seconds, so nothing was left to judge.
Its watchdog also had ordinary priority, and counted a proxy's long turn. So an overloaded transport excused its own misses.

**What was chosen.** `--stall-ms` records stalls as intervals, and sorts every message by them. [Testing](../../docs/testing.md#machines-that-stall) has the rule. A prototype had found 74% and 47% of the messages clean
at 3 and 8 stalls a second, where whole seconds left 10% and none. In both, 0.005% of the clean ones missed, against 0.003% with no stalls.

## How the merge knows each message

Only the merge has every host's stalls, and a minute of the port is 480 million messages. These sizes are calculated for a host of 32 cranes.

| a record holds | size | |
| --- | --- | --- |
| the time of each send | 2.5 MB a minute, and the lab's memory grows with it | not built |
| counts for each 10 ms | about 0.2 MB; a stall's edges are blurred by as much as the stall is long | not built |
| **the indices of the misses, as ranges; the merge plays the seeded traffic again** | a few bytes for each run of misses | chosen |

A merge of 125 made-up records with 480 million messages took 15 s of one core.

So a message is dated by the time for which it was *planned*. That is independent of anything that happened in the run, and a message that never arrives has no other time on many machines anyway.
The price is that a stream that `adapts` cannot be judged, and that an application which runs late is sorted a little too early. `load_late_p99_ms` shows that.

## Where there was a choice, the stricter one

- **A link's stall is the network's own delay,** from the send call to the kernel's timestamp, and only the part that the emulated delay did not hide. The old figure also counted a proxy that sent late, which the transport's load can cause.
  Bundles that are lost in the receiving socket are no stall either.
- **The reports' way back strikes nothing,** since the promises hold without reports.
- **Delays that overlap are one stall, with the aftermath of the longest.** A link that is 6 ms late for two seconds would otherwise excuse two more seconds.
- **A host that left no record had no stalls.** A lost machine is a fault.
- **Each name of `also` streams is judged by itself.** Commands are a twentieth of the messages, and would vanish in a sum. `from_s` leaves nothing out.
- **The threshold is part of the plan,** so `merge` cannot choose it after the run.

Clocks of borrowed machines differ by tens of milliseconds, which is as much as a stall strikes. So a relay's host now probes the senders' hosts too, and each stall is moved to the clock of the message's sender.

## What it cannot see

- A stall of any processor counts for the whole machine, and a relay's machine counts for the whole run if it carried the stream at all. That strikes more than it must, but with no regard to the outcome.
- A delay of one thread while its processor runs on stays clean: a wait for a page, or for the scheduler. So does the lateness of the lab's own proxies.
- A kernel that is not preemptible delays a real-time thread too, and the load can cause that. So can a network whose tunnels use the machine's own cores. Keep the threshold at several milliseconds.
- A proxy that is preempted between dating a bundle and sending it looks like a slow network. On overloaded cores that happened once in 670,000 bundles, and struck 0.03%. It was on a host's link to itself, and such links no longer count.
- A loss that is reported late is a lapse and no breach, so it does not fail the rule. It is listed with the plain failures.

## What it costs

The watchdog took about 1.5% of each processor: the load's time rose from 6.45 to 7.4 µs a message, with 24 cranes on three virtual cores. That is one reason why it is off by default.

## The tests

`lab::verdict` in the program's tests has four runs. The misses of relays that hang, of a scenario's own pause, and of threads that get a hundredth of a processor stay clean, and fail the run. Those of 300 ms in which every process stands still are struck.
