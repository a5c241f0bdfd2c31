# F4. The test of ECN through a relay marked nothing

Status: fixed

**How it showed.** A program that ignored the marks of its sockets passed every test.

**Cause.** The old test had the kernel mark packets, which a user namespace does not permit. That part was removed, so marks were tested only in the simulator.

**Fix.** In `ecn_marks_pass_a_relay_and_are_counted_only_on_their_own_path`, a proxy sets the mark on its own socket, which needs no privilege.
Both ends must count marks on that path, and on no other. The test fails if the socket's marks are ignored. The program is unchanged.
