# KL6. A direct driver that is removed from its host's file leaves commands with no number

Status: open

Found by the outside test of the fixes of numbers (a model), on real processes.

**How it shows.** The crane ends the drive, and the desk goes on numbering commands. About 300 had no number at the crane after 3 s. None was delivered.

**Cause.** Only the crane's own host passes a direct drive's end on, and that hears the desk no more. The desk is not told that its drive is over.

**Left.** Nothing was tried, for lack of time. The crane could keep an ended drive's connection until it has told the desk, and has had its last number.

[Its script](../../../tests/open-bugs/drives/kl6-a-removed-direct-drivers-commands-get-no-number.py) is expected to fail.
