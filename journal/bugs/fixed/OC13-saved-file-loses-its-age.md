# OC13. An editor could hide the age of a fleet's file

Status: fixed

Found by the third outside test of the operator's tools (a model), as a lead.

**How it showed.** With two byte order marks, an older file was reloaded. With a blank line after each line, the newest was refused as older.

**Cause.** The header had to be a whole line, with the run in the very next.

**Fix.** Both are found past blank lines and characters of no width.

**Cost.** None.

**Test.** `a_file_keeps_its_age_however_it_was_saved`. It failed before the fix.
