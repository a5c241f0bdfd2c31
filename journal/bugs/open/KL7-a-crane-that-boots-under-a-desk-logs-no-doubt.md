# KL7. A crane that boots under a desk logs no `unreported`

Status: open

Found by the outside test of the fixes of numbers (a model), on real processes.

**How it shows.** About 130 commands are in no frame and no line.

**Cause.** Hosts and desks send no Earlier frame, and a crane ignores an Ended frame for an epoch that it has no note of.

**Left.** No fix was built, for lack of time. Hosts and direct drivers could send it to cranes, with no session, so that it only gives doubt. A crane would first have to tell an epoch that it has forgotten among many desks' from one before a boot.

[Its script](../../../tests/open-bugs/drives/kl7-a-crane-that-boots-under-a-desk-logs-no-doubt.py) is expected to fail.
