# XL9. The losses that wait for a full ring do not outlast a crash

Status: open

Found by the outside test of clients (a model), on real processes.

**How it shows.** A stalled viewer never hears of 2,500 confirmed numbers.

**Cause,** from reading. The ring's backlog is only in memory.

**Fix to try.** Note the backlog, as a gateway notes its waiting frames. No fix has been built.

[Its script](../../../tests/open-bugs/clients/xl9-crash-loses-a-full-rings-losses.py) is expected to fail.
