# XO9. After a takeover, a desk's incident is the dead host's whole absence

Status: open

Found by the outside test of the operator's tools (a model), on real processes.

**How it shows.** A gap of 2.6 s is stored as 21 s.

**Cause,** from reading. An incident is of one connection, and not of the drive.

**Fix to try.** End an incident when its connection falls out of use, and open none until it is used again. No fix has been built.

[Its script](../../../tests/open-bugs/operations/xo9-a-desks-incident-is-the-hosts-absence.py) is expected to fail.
