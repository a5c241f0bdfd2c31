# E2. A crane was told the name of a removed console

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** Reloads removed `south` and added `west`. West took the crane, and the program was told `south`.

**Cause.** The event had only a number. It was looked up when it was read, and a linked program used the list from its start.

**Fix.** The worker puts the name into the event when it happens, and a ring carries it as the record's bytes. A fresh list alone would not do, since an event can wait through a reload.

**Cost.** None.

**Test.** `a_controller_has_the_name_that_it_had_when_it_took_the_crane`, linked and attached. It failed before the fix.
