# QM1. A player's short absence counts as seconds of outage

Status: open

Found by the outside test of the monitor (a model), on real processes.

**How it shows.** A player that is away for 0.3 s gives a gap of 2.3 s. Five absences of 0.2 s are one incident of 10.2 s, and 10 s `unavailable`. The seconds were so before the account of a drive, which brought the incident.

**Cause,** from reading. An ICMP error that names no message stands for those of the next 1.2 s, and a port that has been losing stays so for as long again.

**To try.** Count such messages as doubtful, and not as missed, once an error could have come and has not. Nothing has been tried.

[Its script](../../../tests/open-bugs/drives/qm1-a-players-short-absence-is-seconds-of-outage.py) is expected to fail.
