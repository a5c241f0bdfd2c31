# B13. Hawser desk misses a crane that is the initiator

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** `hawser desk` found no host for a crane that is the initiator.

**Cause.** It looked only among the cranes that a host is a console of.

**Fix.** It then asks each host that does not list the crane. A host that lacks it changes nothing.

**Test.** `the_command_finds_the_host_of_a_crane_that_is_the_initiator`. It failed before the fix.

**Not covered.** That second round waits for all hosts' lists, so a paused host makes it fail as too old.
