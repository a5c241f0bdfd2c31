# The endpoint: one scheduler for the runtime and the simulator

## The problem

The code that shares a thread among connections lived in the runtime's worker: the timers, the fair queue, the order of a turn and the routing of datagrams. The simulator
drove each connection by itself, so it ran none of that code. The worst regression of the redesign was in it, and only real processes on a nearly full machine showed it.

That regression was a livelock. A connection that has used its slice is deferred, and gets one slice in each later turn. A slice either reads the connection's queued datagrams
or serves it. The connection's timer asked for it to be served. On a busy thread the timer fired before every slice, so the connection never read a report again.

Trunks needed the move too. A trunk belongs to many connections, so something in `hawser-proto` must own them all.

## The design

`Endpoint` owns a thread's connections, their timers, the fair queue and the trunks. It does no I/O. A `Driver` gives it the clock, sends its datagrams and takes each connection's events.

| option | outcome |
| --- | --- |
| The caller passes the time to each call, as for a connection | Not built. The fair queue must measure the work inside a call, so every caller would have had to repeat the loop. |
| The endpoint counts work, as a relay does | Not built. Handing messages to the application is a large part of a connection's cost, and only the driver knows it. |
| **The endpoint asks its driver for the time** | Chosen. The simulator's driver has [a clock that runs ahead by the cost of the work](processor-time.md), so it can overload a thread. |

The livelock's cure is one rule: a timer never changes what a deferred connection's next slice does. Reading and serving take turns.

## How we know that the move changed nothing else

With the endpoint in place (27f3e52), the simulator's JSON reports were identical to those of 29af148 on 37 scenario files, with two streams each.
`tests/reported/busy-sender-stops-reading.toml` fails if the livelock is put back.
