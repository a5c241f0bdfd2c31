# RS9. Manuals loop cannot deploy a tunnel

Status: fixed

Found by the outside test of backups and restores (a model).

**How it showed.** The manual's loop enabled `hawser-endpoint@main` for a file with a tunnel, and neither end started.

**Cause.** It chose the unit by the folder.

**Fix.** It chooses by the file, stops the other kind first, and stops all kinds at a removal.

**Test.** `the_operations_guide_does_what_it_says`.
