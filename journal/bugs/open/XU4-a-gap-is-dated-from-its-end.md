# XU4. A host dates a desk's gap from its end

Status: open

Found by the outside test of a shift (a model), on real processes.

**How it shows.** `explain --at` finds nothing at the true time.

**Cause,** from reading. The incident is of the host's connection, which learns of the gap afterwards.

**Fix to try.** Date an incident from the last message that was handed over. No fix has been built.

[Its script](../../../tests/open-bugs/shift/xu4-a-host-dates-a-gap-from-its-end.py) is expected to fail.
