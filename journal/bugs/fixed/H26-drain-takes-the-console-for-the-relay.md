# H26. `hawser drain` drains a machine's console if its relay does not answer

Status: fixed

**How it showed.** A machine runs a relay and a console. The relay is stopped by a signal, and `hawser drain` hands all the console's cranes to their standbys.

**Cause.** The command preferred a relay, and fell back on a console. It took a process that did not answer for one that did not exist.

**Fix.** There is no fallback. The command means a relay, as in 0.2, and a console needs `--console` or `--pid`. With `--console`, a process that does not answer is an error, since it may be the one that is meant.

**Tried first.** To act only if every process has answered, and just one can be drained. That still met the console when the relay had crashed, and broke 0.2's command on a machine with both.

**Test.** `a_drain_leaves_the_console_alone_if_the_relay_is_stopped_or_dead`.
