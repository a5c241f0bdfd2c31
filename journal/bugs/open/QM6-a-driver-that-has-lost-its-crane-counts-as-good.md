# QM6. A driver that has lost its crane by no command can count as good

Status: open

Found by the outside test of the monitor (a model), on real processes.

**How it shows.** It is so after the crane's restart, and after a desk's restart that a takeover or a drain follows.

**Cause,** from reading. Only one host remembers the crane's last driver, and the end of the crane's session clears that.

**To try.** Let the desk say that it has lost control by no command. For a desk's restart the crane's record would have to keep it. Nothing has been tried.

[Its script](../../../tests/open-bugs/drives/qm6-a-driver-that-has-lost-its-crane-counts-as-good.py) is expected to fail.
