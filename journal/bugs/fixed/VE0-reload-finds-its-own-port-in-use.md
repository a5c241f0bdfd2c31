# VE0. A linked program's reload found its own port in use

Status: fixed

Found by CI under load.

**How it showed.** A reload that renamed a peer failed with `AddrInUse`, and left the peer stopped.

**Cause.** The reload closes the old socket and binds the port again at once. A child that another thread is starting has a copy of each socket until its `exec`, and `posix_spawn` runs no fork handler. This is from reading: the child was not caught in the act, but a held copy gives the same error.

**Fix.** A reload tries again for up to 5 s if a port that it has just given up is in use. A program's own `remove_peer` and then `add_peer` does not wait so.

**Cost.** If another program takes the port in that moment, the error comes 5 s later.

**Test.** `a_reload_waits_for_its_own_port_while_a_copy_of_the_old_socket_lives` in `rings/both.rs`.
