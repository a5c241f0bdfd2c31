# T15. A new id gives the crane to its first console

Status: fixed

**Who found it.** A tester, on real processes. It repeated in 3 runs of 3, and not without the trigger.

**How it showed.** South took a crane, or released it. All three files then got another `id`, and were reloaded. The crane obeyed north, with no command.

**Cause.** The crane's file and the consoles' terms go by the id, so it looked like a new crane.

**Fix** (`state/last_id.rs`). A link, named by the crane's key and its peer's name, points to the file in use. If it points to another id's file, the crane saves a release before it starts. That also covers a change back to the old id, whose file is out of date.

**Test.** `a_new_id_gives_the_crane_to_no_other_console_and_nor_does_the_old_one_afterwards`, which failed before the fix. Its second half failed with the first form of the fix too, because the worker still remembered the old id's controller.

**Cost.** A crane with a list needs a `take` after its id has changed. Every responder now makes its state directory at its start, if it can, with one link for each peer. If the key or the name changes together with the id, it is a new crane.
