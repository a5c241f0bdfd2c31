# E15. A sender counted a linked reader's losses as received

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** The program was told of 1,625 losses, and its sender of none.

**Cause.** The library confirmed each message as it entered the queue.

**Fix.** It keeps the same record as gateways and rings. A message is held until it is read, and the worker makes a loss of it at its deadline.

**Cost.** An epoch that ends with messages unread has them as unconfirmed at its sender.

**Test.** `every_record_agrees_with_linked_readers_that_stall_end_and_start_late`. It failed before the fix.
