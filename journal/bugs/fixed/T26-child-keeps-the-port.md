# T26. The child of a `fork` keeps its parent's port

Status: fixed

**Who found it.** A black-box test, on real processes.

**How it showed.** A Python program with a `multiprocessing` worker reloaded a peer that listens. That raised "Address already in use", and left no connection.

**Cause.** The child had a copy of the listening socket, so the port stayed bound when the parent closed its own.

**Fix** (`hawser-io/src/uninherited.rs`). A `pthread_atfork` handler replaces each UDP socket's descriptor in the child.

**Test.** `the_child_of_a_fork_keeps_no_port`, which failed before the fix.

**Cost.** One system call in the child for each socket.

**Limits.** The child holds the ports until it first runs, so a reload in that instant can still fail. It keeps other descriptors, such as those of state files.

## The attack on real processes

By a black-box test, at 68912aa6. 12 reloads beside forked children worked, through the C library.
