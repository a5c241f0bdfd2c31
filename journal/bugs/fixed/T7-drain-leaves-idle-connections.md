# T7. A drain left idle connections behind, and their next commands were lost

Status: fixed

**How it showed.** A black-box test found it, on real processes. With a `keep_alive` of 1 s or more, a relay that got SIGTERM stopped after its 5 s with an idle connection still on it. The next 7 commands were lost.

**Cause.** A drain only set a flag. An idle initiator learned of it from the answer to its next hop report, which comes once in five keep-alives. After it had moved, its reservation lasted for six more.

**Fix.** At each sweep, a draining relay sends *wake* to the initiators of the connections that it carries, if they tick less often than by default. They move as a busy one does, and their reservation lapses as soon.
The next sweep repeats a request that was lost. Connections at the default of 250 ms leave in about 2.5 s as before, and are not woken. Others are woken about 32 at a time, because thousands at once can fill a centre's thread
([D10](../../../docs/limits.md)). The simulator now drives a relay after a sweep that has given it something to send, as the daemon does.

**Test,** which failed before: `a_drain_moves_an_idle_connection_within_5_s_and_costs_no_message`.

**The first case.** `idle_drain.py` held 6 of 6 times, at 1, 2 and 5 s, by signal, by command and in a rolling upgrade. A single drain took 0.6 to 0.7 s.

**Cost.** No new format. Such a connection that has no other relay to go to is kept awake for as long as the drain lasts. A relay's thread wakes about 320 a second, so, by calculation, one with about a thousand of them
needs a longer `drain` than 5 s. That was not run.

## The attack

A black-box test attacked it, on real processes, and found nothing. The first script held, and so did four idle drains and a rolling upgrade with 40 idle cranes.
The black-box test noted that the test's lossy case checks only that the connection moves in time, and no message after it. That is still so.
