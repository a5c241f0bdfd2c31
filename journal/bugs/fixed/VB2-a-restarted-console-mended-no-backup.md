# VB2. A restarted console mended no backup

Status: fixed

Found by the outside test of the fixes of fleets and state (a model).

**How it showed.** A console with an unconfirmed release restarted, and an older backup was unpacked under it. After its boot the crane obeyed it with no take.

**Cause.** Only a write put a file under guard, and a start wrote nothing if the file had the record.

**Fix.** A console that has anything to keep hands it to `StateFile::keep` at its start. That guards the file, and writes it if the line differs.

**Cost.** The guard reads more files, so its round is longer. It still reads at most 256 a second.

**Test.** `a_console_that_has_restarted_writes_its_release_again_when_its_disk_loses_it`. It failed before the fix.
