# R10. The child of a `fork` can never exit

Status: fixed

**How it showed.** A Python program with an endpoint forked, and the child called only `sys.exit()`. It hung.

**Cause.** Dropping the endpoint waited for workers that the child does not have. Dropping a receiver, a queue or a late message also takes locks that a worker may have held at the fork.

**Fix.** Each of these knows the process that made it (`hawser/src/runtime/process.rs`). In another process its drop waits for nothing, locks nothing and wakes nobody.

**Test.** `Fork` in the Python package's tests: twenty children exit while messages flow, and the parent's connection goes on. It hits a held lock only by chance.

**The first case** (`fork_exit.py`): the child exits.

**Cost.** One `getpid` for each new stream, queue and late message. A child that uses the endpoint can still hang.

## The attack

The change and the library's `Drop` implementations were only read, and nothing was found. Not tried: a child that uses the endpoint, or one that has its parent's process id in a new namespace.
