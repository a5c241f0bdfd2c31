# KL1. A move by `generation` and back left video with no number

Status: fixed

Found by the outside test of the fixes of numbers (a model), on real processes.

**How it showed.** A host crashed, and its crane went to another host with the same console and back. The first never heard of 236 messages, and the other logged them as `unreported`.

**Cause.** An end was owed to a console's number, which both hosts have.

**Fix.** It also has the generation. Another generation is told the end with nothing in doubt, and does not settle it.

**Cost.** Such an end is told with each epoch of that console, until newer ones push it out. A host that boots and also raises its generation logs no doubt.

**Test.** `another_host_with_the_same_console_neither_doubts_nor_settles_an_end`.
