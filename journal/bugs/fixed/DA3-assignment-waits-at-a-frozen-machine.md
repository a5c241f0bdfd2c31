# DA3. An assignment that waited at a frozen machine undid a later one

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** North's machine was frozen for 3.5 s, so its kernel answered no SYN. An assignment with no date was given to it, and later another to south. The first then displaced the second.

**Cause.** A request counted from when it connected. And nothing compared the times of two assignments: the last to reach the desk won.

**Fix.** Each offer has its command's age, and a desk refuses one that is older than its last. A host does the same for its own desks and cranes. For up to 5 s after a host has stood still for a second, a take or an assignment with no date counts from the start of that stall.

**Cost.** In those seconds such a command fails if any other has changed its crane or desk since the stall began.

**Test.** `an_assignment_that_may_have_waited_for_a_frozen_host_undoes_none_of_another_host` and `an_assignment_that_is_delayed_undoes_no_later_one_of_its_desk_or_its_crane`. Both failed before the fix.

**What no fix can mend while a request needs no date.** If only the link was cut, the host gets the same packets as from a client that has just begun: a repeated SYN does not say so, and TLS starts after it. Only a date helps, and to demand one would refuse every client of 0.3. [The manual](../../../docs/limits.md#what-no-transport-can-do) lists it.
