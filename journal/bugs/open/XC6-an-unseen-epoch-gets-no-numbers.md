# XC6. An epoch that the console never saw gets no numbers

Status: open

Found by the outside test of the core (a model), on real processes.

**How it shows.** A console crashes within one delay of its take, and never accounts for that epoch.

**Cause,** from reading. It ignores the end of an epoch of which it has no note.

**Fix to try.** Let the Ended frame say that the epoch was never accepted, and report it from zero. No fix has been built.

[Its script](../../../tests/open-bugs/streams/xc6-an-epoch-that-the-receiver-never-saw-gets-no-numbers.py) is expected to fail.
