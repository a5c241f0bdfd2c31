# KD2. An assignment just after another host's command is refused

Status: open

Found by the outside test of compare-and-set (a model), on real processes. No release has it.

**How it shows.** A desk is beside one host, and 40 ms from another. A command at the first is confirmed, and an assignment is listed and given at the second at once. It is `too_old`, has no effect, and succeeds with a new `listed_at`.

**Cause.** The second host cannot prove that the command came before its list, since the news took 40 ms.

**What was weighed.** Nothing was built. To take half the round trip off is a guess, with which an older assignment could undo a release. The first host could hold its answer until the others have heard, but a paused standby would then delay every command.

**Test.** `an_assignment_that_follows_another_hosts_answer_at_once_is_done` is expected to fail.
