# T3. Two units with the same id share a crane's file

Status: fixed

**Who found it.** A black-box test, on real processes. It repeated in 3 runs of 3, and not without the trigger.

**How it showed.** Two of the package's units ran on one host, with different keys and the same `id`. The second started as released, and wrote that over the first one's file. At its next restart the first had lost a confirmed take.

**Cause.** The units share one state directory, the file is named by the id alone, and a responder with no list took no lock.

**Fix** (`state/claim.rs`). Each responder locks a byte of `ids.lock`, which its id and its own key pick. It does not start while another process holds that id with another key. One descriptor serves any number of peers.

**Test.** `another_connection_with_the_same_id_does_not_start_in_a_cranes_directory`, in both orders, and with no list at either. It failed before the fix.

**Cost.** Two such units that ran before must get different ids or directories. Two that never run at the same time are taken for one crane whose keys have changed.

**Not chosen.** A directory for each unit. An upgrade would have had to move the files, and a downgrade would then have found old ones.

**The first case again:** the second unit does not start, and the first keeps its controller through its restart.

## The attack

By a second black-box test, on real processes. It found two faults. Each now has a test that failed before its fix.

- **The refused unit won the id when the crane restarted,** in 6 runs of 7, since systemd keeps starting it. A refusal is now recorded in a file `refused-ID-HASH`, and holds until the unit's id or directory changes, or that file is removed. The error names it.
- **A reload that was refused for its id first ended the connection,** for 2.2 s. The ids are now taken before anything stops. Test: `a_reload_to_an_id_that_another_crane_has_changes_nothing`.

Not covered: `hawser check` does not compare two units' ids.

## The second attack

A third black-box test found that both of those faults are mended. **But the fix had come undone for a crane with no list whose directory did not exist yet,** when [T15](T15-new-id-moves-the-crane.md) stopped making it. The test had been given the directory, which hid that.
The test is as it was again, and the directory is made, unless its name ends in `.state`: such a one belongs to one file. Two units that name the same missing `NAME.state` are not kept apart at their first start.

## Two consoles

Two initiators with one id and one directory wrote over each other's `generation-ID`. Each now has a file of its own too. Test: `two_consoles_with_one_id_and_one_directory_each_keep_their_cranes_generation`, which failed before.

## Two endpoints of one process

A process does not meet its own locks, so they did not refuse each other. Each claim now names its endpoint. Test: `two_endpoints_of_one_process_do_not_share_a_cranes_file`, which failed before.
