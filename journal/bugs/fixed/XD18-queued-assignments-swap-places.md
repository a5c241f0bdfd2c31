# XD18. Two assignments at a paused host swap places

Status: fixed

Found by the outside test of desks (a model), on real processes.

**How it showed.** Two assignments with no date waited at a paused host, 0.6 s apart. In 6 of 14 tries the older one's desk drove.

**Cause.** Commands that had waited together counted in the order in which their TLS handshakes ended.

**Fix.** They count in the order in which their listener has accepted them, which is that of its queue. The Unix socket and the port have no common order, so a command that has waited at one undoes none that has waited at the other.

**Cost.** The older command answers `too_old` if it is read last.

**What remains.** A command with no date that is held up before it connects looks like a new one.

**Test.** `a_command_that_has_waited_undoes_none_that_lay_behind_it_or_in_another_queue`, for assignments and releases.
