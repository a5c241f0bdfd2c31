# XU5. A takeover is explained as the former host's whole absence

Status: open

Found by the outside test of a shift (a model), on real processes.

**How it shows.** A gap of 1.3 s is stored as 20 s.

**Cause,** from reading. An incident is of one connection, as in XO9.

**Fix to try.** Keep one account for each drive, in which connections only give the causes. No fix has been built.

[Its script](../../../tests/open-bugs/shift/xu5-a-takeover-is-explained-as-the-hosts-whole-absence.py) is expected to fail.
