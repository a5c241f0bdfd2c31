# X3. Any local user can stop `take`, `release` and `drain` (with H14 and A8)

Status: fixed

**How it showed.** Another user listened under thousands of names like Hawser's, and never accepted. Root's commands ran out of descriptors, and said
that no console was there. One such name made `take --all` exit with an error.

**Cause.** The commands started a thread and a blocking `connect` for each name in `/proc/net/unix`, before they knew its owner.

**Fix.** `monitor/discovery.rs` gets each name and its owner from `sock_diag`. `take` and `release` connect only to root's, the caller's and the package's user's
sockets, and with `--pid` to those of that process's user. `drain`, `status` and `top` also ask other users' sockets, but at most 64, from each user in turn.

**A8.** A first patch took the names from `/proc/net/unix` and only the owners from `sock_diag`. A name with a newline forged lines of that table. Now both come from the kernel's answer.

**Tests.** The three of `strangers::`. The first has the forged lines, and a socket of another type with the true name.

**The first cases** (`x3_local_user_blocks_take.py`, `forged_lines.py`, `cases.py H14`): `take` works in 0.02 s, `release` in 0.12 s, and `drain` in 5.1 s.

**Cost and limits.** A relay may belong to any user, so `drain` and `status` ask strangers too. Those have 250 ms more than the trusted processes take, or the whole five seconds if none of those runs (`neither_a_drain_nor_the_status_waits_until_a_stranger_times_out`). A kernel before 5.3, or one without
`CONFIG_UNIX_DIAG`, names no owners, and there the commands ask every name as before. That was not run.

**After H2.** The three `strangers::` tests failed in their set-up: it lists a standby and never started it, so the new crane waited to hear it. The set-up now runs the standby until the first console has the crane.
The tests' own steps, limits and assertions are unchanged.

## The attack

**Another user could still make `take` fail, 6 times in 836.** It opened and closed 600 sockets in the true one's bucket of the kernel's table. The kernel's list comes in parts and resumes by position, so it skipped the true socket.
Joining eight lists left that to chance. Now the thread that serves the socket has its inode in its name. The commands read that in `/proc`, and ask the kernel for that very socket. `a_name_is_listed_while_others_beside_it_come_and_go` tests the kernel's part, with one list.
`a_command_finds_a_console_that_the_kernels_list_has_skipped` tests the whole on real processes, with an empty list, and fails with the fix taken out.
A program of an older version, or one whose name does not begin with `hawser`, is found only by the list.
A socket in a directory of root's was not built, since a process that is run by hand has no such directory.
Not tried: a kernel with no `sock_diag`.

**A third review** read the joined lists, and found no fault. The tests of `strangers.rs` are as strict as before: their standby ends before any assertion.
