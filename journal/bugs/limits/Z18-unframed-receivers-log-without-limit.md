# Z18. Unframed receivers log without limit

Status: a limit

**Found by** a review of the manual, the tests and the journal (a model).

**Fixed** as to lines with [L4](../fixed/L4-lossy-path-floods-the-log.md). A flood takes about 200 lines a second, or one for each stream if that is more.

**Proof that the bytes cannot be bounded.** The log is a bare receiver's only source of the numbers that it lost. Any subset of a second's *n* messages may be lost, so some subsets need *n* bits, whatever the format.
A fixed bound must leave numbers out. The bytes do stay within about 15 for each run of losses, and framed streams have a fixed bound. [The manual](../../../docs/limits.md#what-no-transport-can-do) says so.

**Tests.** `steady_losses_of_unframed_receivers_take_few_lines` and `an_overload_of_many_unframed_receivers_keeps_every_number`.
