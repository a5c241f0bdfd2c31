# XO11. A crane that leaves its desk behind counts as good

Status: open

Found by the outside test of the operator's tools (a model), on real processes.

**How it shows.** The new host does not list the desk, and has no trouble.

**Cause,** from reading. A host looks only at its own desks.

**Fix to try.** Count a crane as unserved while its record names a driver that this host lacks. No fix has been built.

[Its script](../../../tests/open-bugs/operations/xo11-a-crane-that-leaves-its-desk-behind-counts-as-good.py) is expected to fail.
