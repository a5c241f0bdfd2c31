# I11. A take fails, and the crane obeys all the same

Status: fixed

Found by the outside test of control (a model).

**How it showed.** The disk of a released crane with no list turned read-only. The take failed after 2.6 s, and the crane obeyed from its start.

**Cause.** Only the command's answer waited for the disk.

**Fix.** The crane opens no stream and names no controller until the take is saved. If the offer expires first, it undoes the take. For the console, a packet with an Unsaved frame is no confirmation, so its state `AwaitDisk` is gone. To confirm at once was rejected, since a boot would then undo a confirmed take.

**Cost.** Such a take's streams start one write later, and a disk that needs over a second makes it fail.

**What stays open.** If the crane dies after the write and before its answer, and the console restarts before it has released the crane again, the take holds as after any lost answer.

**Tests.** `consoles::unlisted`. Two of its three failed before.
