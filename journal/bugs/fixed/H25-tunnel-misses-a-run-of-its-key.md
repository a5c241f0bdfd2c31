# H25. A tunnel's memory misses a run of another file with the same key

Status: fixed

**How it showed.** Both ends of a tunnel stop, and run for a while from other files, with the same keys and no tunnel. The console releases the crane, a host behind it writes on an old TCP connection, and the console takes the crane again.
When the tunnel is back, the PLC gets that write.

**Cause.** Only a service left a mark, and only for its device and its file.

**Fix.** [Each connection that starts signs the marks of its key and its file](../../decisions/writes-without-control.md#across-a-restart), also in a program that links the library. A memory is used only if its writer was the last to sign them all.

**Cost.** A restart with a new key, or from another path, resets the tunnel's TCP connections. A reload does not.

**Test.** `a_tunnel_keeps_no_connection_from_before_a_run_of_its_key_from_another_file`.
