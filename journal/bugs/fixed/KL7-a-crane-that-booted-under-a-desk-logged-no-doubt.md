# KL7. A crane that booted under a desk logged no `unreported`

Status: fixed

Found by the outside test of the fixes of numbers (a model), on real processes.

**How it showed.** About 130 commands were in no frame and no line. So was a desk's video after its own boot.

**Cause.** Hosts and desks sent no Earlier frame, since a crane could not tell an epoch that it had forgotten from one before a boot.

**Fix.** A crane keeps each desk's last ends ([QL10](QL10-empty-epochs-pushed-out-an-end-that-was-owed.md)). Hosts and desks now send the frame as consoles do, and cranes and desks heed it. A host passes a direct drive's end on in that frame too. A desk's end that a host learns late goes into the stream's own notes, and is no longer told only once.

**Cost.** About 24 bytes in each control packet, for a second after such an end. A direct driver that boots is still not told of its video, since all of a crane's drives share their notes.

**Test.** `a_crane_that_boots_under_a_desk_names_the_commands_that_it_had_not_confirmed` and `a_watcher_that_boots_names_the_pictures_that_it_had_not_confirmed`, which failed before the fix. The script holds.
