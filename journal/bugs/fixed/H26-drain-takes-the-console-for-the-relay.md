# H26. `hawser drain` drains a machine's console if its relay does not answer

Status: fixed

**How it showed.** A machine runs a relay and a console. The relay is stopped by a signal, and `hawser drain` hands all the console's cranes to their standbys.

**Cause.** The command preferred a relay, and fell back on a console. It took a process that did not answer for one that did not exist.

**Fix.** It has no preference. With no name it acts only if every trusted process has answered, and exactly one can be drained. So a script for a machine with both must name one,
and cannot meet the console on the day that the relay has crashed.

**Cost.** On such a machine the relay's address is now needed. A flag for consoles would need no census, but every centre would have to give it.

**Test.** `a_drain_that_names_nothing_never_chooses_between_a_relay_and_a_console`.
