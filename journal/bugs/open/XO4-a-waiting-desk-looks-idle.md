# XO4. A desk that waits to drive is listed with no crane

Status: open

Found by the outside test of the operator's tools (a model), on real processes.

**How it shows.** While its host is stopped it looks idle and sound, and later it drives again.

**Cause,** from reading. A host lists a waiting claim only for a crane of its own file.

**Fix to try.** List every claim that nobody serves as `waiting`, and give the desk `link_down` when it loses its route. No fix has been built.

[Its script](../../../tests/open-bugs/operations/xo4-a-desk-that-waits-to-drive-is-listed-with-no-crane.py) is expected to fail.
