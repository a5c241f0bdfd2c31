# XO5. Some commands fail at a process of another release

Status: fixed

Found by the outside test of the operator's tools (a model), on real processes.

**How it showed.** `take --taken` failed with "unknown field". The old `status` failed with "unknown variant", and the old `drain` said that the process "does not answer".

**Cause.** Faults and path states had no value for the unknown, and no command asked which release it had met.

**Fix.** Both now read any name. After a refused body, a missing page or an answer that it cannot read, a command asks for the process's release, and names it if it differs. The port's view shows such a machine as `another release`.
A status that a command of 0.3 cannot read is refused to it, with both releases' names.

**Cost.** One more request after such a failure. 0.3's `drain` still puts its own "does not answer" before that refusal. The command of 17283166 cannot be told from it, so it is refused `desk_gets_nothing` too.

**Tests.** The three of `other_releases`, which failed before, `a_machine_of_another_release_is_not_said_to_be_silent` and `only_a_command_of_0_3_is_refused…`.
