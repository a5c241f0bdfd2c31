# WI1. A fast stream's ring overflows after a repaired gap

Status: fixed

With 60,000 messages of 1,200 bytes a second, a ring lost 75 to 1,350 of 300,000 as numbered losses, where a UDP gateway lost none.

**Cause.** All that has waited behind a gap is handed over at once. The ring held 1 MiB, which is 14 ms of that stream.

**Fix.** It holds one deadline at the rate of the fastest path, up to 16 MiB. Only the pages that a backlog has needed take memory. A program reads the capacity from the file's size, and says so in its first request.
One with the library of 0.3.0 gets the old size. A ring keeps its size if a reload changes only a path's rate.

**Test.** `both_sides_of_a_receive_stream_have_room_for_a_deadline_at_its_rate` holds the sizes. The same load on real processes, by turns: 1,110, 1,350 and 873 lost before, and none after.
