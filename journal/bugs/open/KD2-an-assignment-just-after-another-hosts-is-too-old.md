# KD2. An assignment just after another host's command is refused

Status: open

Found by the outside test of compare-and-set (a model), on real processes. No release has it.

**How it shows.** A desk is beside one host, and 40 ms from another. A command at the first is confirmed, and an assignment is listed and given at the second at once. It is `too_old`, has no effect, and succeeds with a new `listed_at`.

**Cause.** The second host cannot prove that the command came before its list, since the news took 40 ms.

**Why the second host cannot mend it.** Take two ports. In one the desk is 40 ms from that host each way, and the list follows the command by 5 ms. In the other its notes take no time to the host and 80 ms back, and the host's clock is 40 ms ahead, so the list has come 35 ms *before* the command.
The host and the desk get the same packets at the same readings of their clocks, and the assignment must be done in the first and refused in the second.

**What would fix it.** Only the first host can: by holding each answer for the desk's longest round trip to any host. That slows every command, a stop's confirmation too, to spare one a refusal that has no effect and names its remedy. It was not built.

**Test.** `an_assignment_that_follows_another_hosts_answer_at_once_is_done` is expected to fail.
