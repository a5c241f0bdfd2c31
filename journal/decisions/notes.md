# Notes that outlast a process

**The problem.** Three kinds of report lived only in a process that could die first: deliveries that were not checked yet (CL5), losses that waited for a blocked log (R6), and an epoch's last number (T30).

**The design.** One file in memory for each configuration file, with a slot of five words for each debt: subject, epoch, start, end and reader (`runtime/notes.rs`). A slot is erased when its owner drops it, so whatever a run finds is still owed.
A receiver writes its numbers before the hand-over, and a sender after the send. So a crash between the two steps never calls a delivered message lost.

| option | verdict |
| --- | --- |
| A file for each stream | Not built: thousands of files and mappings at a centre |
| `pwrite` in place of a mapping | Not built: a system call for each batch |
| A file on the disk | Not built. It would cover a boot only with a sync for each batch |
| Confirm a loss only once the log has it | No. The sender already counts it as lost, and the application would still not hear |
| A `lost` frame after the epoch's end | No. Programs may take that for a fault, as the project's own judge does |

**What failed.** The Ended frame first went only with the next Open. But a new session sends its Open before the driver has heard of the old epoch's end, so on a quick path it never left. It is now repeated for 100 ms after the Accept.
The `late` frame after a crash first went to any socket, so a new application heard of an epoch that it never had, and three tests of `modems` failed. It now goes only to the socket that had the messages, where the kernel shows that.
One span for the unchecked messages also named its gaps (VI5). They now have a note for each run, as have a ring's unread messages (VI6).

**Cost.** 64 KiB for each 1,024 notes, and a few stores for each message, which were not timed. A user who truncates the file under its own running endpoint crashes that.
