# G1. After a hand-over by `generation` and back, an old TCP write reaches the PLC

Status: fixed

Found by the outside test of connectors (a model).

**How it showed.** South got the crane by a higher generation, and a program at north wrote on its old connection. North got the crane back, and the PLC got that write, 6.5 s old.

**Cause.** The tunnel's guard began a new period only when another controller was named. Both hosts are the same console, so none was. The guard's memory named no generation either.

**Fix.** The guard reads its own generation from its settings, and at the crane its controller's from the connection, before each epoch. A change of either begins a period. Both are the first line of its memory, so that holds across restarts.
A console that raises `taken` has no control until its next epoch, which covers a rival of the same generation.

**Options that were rejected, by reasoning.** To put the term into the memory: a crane with no list makes a new one at each start, which TCP must outlast. To name the controller again: every application would get a new kind of event.

**What failed.** At first every console dropped what its device had got before its first epoch. A worker with no peers dates its packets coarsely, so that cost fresh packets at each start,
and `what_waits_in_the_device_at_a_stop_gets_its_number` failed. Now only a console with a raised generation does so.

**Cost.** An end whose generation, or whose controller's, is above zero resets its connections once at the upgrade, since its old memory names none.

**What stays open.** The crane cannot tell two hosts with the same key and generation from one that restarts. If the first is cut off for all of the second's time, neither end sees a change.

**Tests.** `a_write_does_not_follow_a_hand_over_by_generation_and_back` and `a_console_has_no_control_while_another_process_is_in_its_place`.
