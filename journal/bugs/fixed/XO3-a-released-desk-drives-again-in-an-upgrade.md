# XO3. In a rolling upgrade, a desk drives again after its confirmed release

Status: fixed

Found by the outside test of the operator's tools (a model), on real processes.

**How it showed.** A host of 0.3.0 confirmed a release, and the crane later got 147 of that desk's commands.

**Cause.** That host had the crane's session, and knew nothing of its record. It also confirms the release of a desk that drives through another host.

**Fix.** It gets no session: see [XO1](XO1-two-releases-misread-each-other.md). And a host's list has its version of control. `hawser desk` gives no command to a host that has another, and fails with that host's release.

**Cost.** In an upgrade, old hosts' desks need the old command. That command's own answers cannot be mended.

**Test.** `a_host_of_another_version_of_control_gets_no_command_for_a_desk`, which failed before.
