# H1. A take or release is confirmed before it is saved

Status: fixed

**How it ended:** [only a take gives control](../../decisions/only-a-take-gives-control.md). A listed crane's disk no longer grants control, so no loss of power can undo a command in favour of another console. The reservation and the wait for that disk are gone. Tests: `after_a_boot_with_any_disk_nothing_is_delivered_until_a_take`, `a_disk_that_is_slow_or_fails_holds_up_no_command_and_a_restart_undoes_none`. The rest of this page describes the earlier attempts.

**How it showed.** With a slow, full or failing disk, a confirmed take was undone by a crash, and the old console drove the crane. Nothing was logged.

**The cause.** The crane answered first and saved afterwards. A write that failed was taken for done.

**The fix.** The disk comes first. At the key confirmation of a take or a takeover, the crane only *reserves* the new term on its disk, and its controller goes on undisturbed.
The hand-over happens when that is synced, if the offer has not expired. Then the new controller is saved. A reservation names no console, so no crash can give the crane to one whose take has failed.
A release stops the crane at once, and is confirmed when it is synced. A write that fails is repeated. After 750 ms the crane raises `state_not_saved`, and a command fails with `NotSaved`.
The file has a checksum and a fixed length. A thread of its own writes it, and it is opened by the caller of a reload, so no worker waits for the disk.

**A1.** The trial patch changed the controller first, and undid that later. So a failed take could act, and a failed takeover left the crane to nobody. Here there is nothing to undo.

**The tests.** `consoles/disks.rs` has four for a slow or failing disk, and `a_disk_that_fails_makes_a_take_fail_...` has real processes; that one fails with the old program. The model has a disk that finishes a write at any time or never.
It finds three planted bugs: a take with no reservation, a reservation that names its console, and a release that is confirmed unsaved. The swarm has a second test with such disks. 1,000 seeds of each pass.
Its judge is stricter: a restart is no longer a reason for a change of controller.

**The first cases** (`cases.py H1`, and A1a to A1c of `handover.py`) pass.

**The cost.** A hand-over takes one `fdatasync` and up to a millisecond more. While the disk fails, or needs over about 0.9 s for a write, no take succeeds, and no standby can replace a dead controller.
The file's format is new; the old one is still read.

## The attack

A separate review found three faults by reading. Each has a test that failed before its fix.

- **A confirmed take was lost** if the crane lost power before its second write, and the console restarted. `a_command_is_confirmed_only_when_a_loss_of_power_cannot_undo_it` expected just that, against its own name. It now expects the console.
  The crane sends an Unsaved frame until its disk names the controller, and the command waits for that. The streams move as soon as before, and the command returns one write and up to a tick later. The model has a property and a planted bug for it.
- **A failed take released the crane** if the crane lost power while the term was reserved. A reservation is now void if every console knows only earlier terms.
- **A failed take could act later** on a slow disk, because a reload or the death of its console ended the command at once. Such a command now fails only after 2.6 s. The test has the time, but no slow disk.

**Still open.** If a console has also restarted, it knows no term. The crane's disk and all that it hears are then the same whether that console has had the crane or not. To go back to the old controller could undo a hand-over, so the crane counts as released.
Only a disk at each console could tell the two apart: see [H2](H2-old-or-empty-disk.md#the-attack).

**The tests.** Every test of `consoles/disks.rs` has now been seen to fail, with one rule removed at a time. The cranes of the tests on real processes now have their files in memory, since a busy disk made their takes fail by chance.
A real loss of power was not tried.

## The consoles save their terms

A third review built that: see [H2](H2-old-or-empty-disk.md#the-consoles-save-their-terms). A console that restarts now still knows an earlier term than the reserved one, so the reservation is void and the old controller keeps the crane.
`a_take_that_has_failed_does_not_release_a_crane_if_a_console_restarts_too` was the expected failure. With saved terms it is a plain test, for a restart of either console.

**The cost.** Suppose the crane loses power before its second write, and the new controller dies before its own write. The crane then goes back to the old controller, where it used to count as released. No command was confirmed in that case.

**Still open** for a console with no state directory, or with a lost disk. Nothing is left then that tells the two histories apart. The old test stays for that, under a longer name.
The crane no longer counts as released then. It [waits for a take, and says so](H2-old-or-empty-disk.md#a-console-that-has-forgotten). No fix is left: to obey the old controller there is what H2 forbids.

**The second reading of the attack,** from the diffs. No fault was found in the Unsaved frame, the void reservation or the wait after a reload. That covered a stale `saved_controller`, reordered control packets, and a Busy during the wait for the disk.
`a_command_is_confirmed_only_when_...` is stricter, and the wire test only counts the new frame. The move of the tests' cranes into memory changes no assertion or limit. It does mean that no hand-over on real processes meets a real `fdatasync` in CI; slow disks are played in virtual time.
The Unsaved frame had no test vector, and now has one.
