# GD1. Any local user can stop `take`, `release` and the health check

Status: fixed

Found by the outside test of guards (a model).

**How it showed.** Another user attached a socket with unsent bytes and `SO_LINGER` to a request. The process then answered nobody.

**Cause.** Whoever drops such a descriptor waits for it, and one thread served all HTTP.

**Fix.** The Unix socket, and the commands' own, refuse descriptors with `SO_PASSRIGHTS`. The Unix socket also has its own thread.

**Cost.** One thread.

**What stays open.** Before Linux 6.16 a stranger can still hold up local commands, though not the metrics or TLS. No such kernel was run. That needs a socket to which only operators can connect. By reading, a stranger can hold up new attachments at the rings' socket in the same way, since that must take descriptors.

**Test.** `a_strangers_descriptor_that_is_slow_to_close_holds_up_neither_the_metrics_nor_a_release`.
