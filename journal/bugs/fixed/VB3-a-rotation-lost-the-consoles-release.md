# VB3. A rotation lost the console's release

Status: fixed

Found by the outside test of the fixes of fleets and state (a model).

**How it showed.** A release was given before step 2 of a rotation, and the console got step 3 by a start. The crane then ran with no take.

**Cause.** The line names the crane by its first key. Step 2 found it by the second key and did not write it again, since the record was equal. Step 3 took it for another crane's.

**Fix.** As for VB2: a start or a reload compares lines, where it compared records. It writes the traces again too.

**Cost.** Step 2 writes up to two files for each crane that has ever had a release or a generation.

**Test.** `a_console_keeps_its_release_through_a_rotation_of_the_cranes_key`. It failed before the fix.

**Not covered.** To a console that never runs the file of step 2, the new key is another crane's.
