# ZL9. A quick restart can run for good with no notes, in silence

Status: open

Found by the outside test of the gateways' fixes (a model).

**How it shows.** A run is killed in its first 50 ms, and the next starts at once. 4 of 12 such runs had no notes file, so about 34 messages got no number at each of two crashes.

**Cause.** `NoteFile::open` tries the lock once. The dead process's mapping holds it until the kernel has freed that memory, which took up to 116 ms.

**Left.** Nothing was tried, for lack of time. The lock could be held through a second descriptor that is never mapped.

[Its script](../../../tests/open-bugs/clients/zl9-a-quick-restart-runs-for-good-with-no-notes.py) is expected to fail.
