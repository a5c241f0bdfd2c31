# QO7. What is sent into a cut before the upgrade moves a crane never gets a number

Status: open

Found by the outside test of the operator's tools (a model), on real processes.

**How it shows.** After a cut of 2 s, 63 commands and 52 messages of the crane had numbers only at their senders. An upgrade that keeps each file's path reports them all.

**Cause.** Notes belong to a configuration file, and the rolling upgrade runs the new release from another.

**Left.** No code was tried. To find notes by key and id would not mend it: the old release has noted neither, and on a host its process still runs and has the file locked.
The new process would have to ask the old one, which has no such request.

**Test.** `tests/open-bugs/upgrade/qo7-a-move-in-a-cut-leaves-messages-with-no-number.py`, on request.
