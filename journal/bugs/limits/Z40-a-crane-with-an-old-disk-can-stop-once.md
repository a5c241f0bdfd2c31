# Z40. A crane with an old disk can stop once more

Status: a limit

**Found by** a review of the manual, the tests and the journal (a model).

**How it shows.** A crane boots with an old or empty disk, and its clock behind its last term. It is taken. A console that was absent returns with that last term, and the crane stops until the next take.

**Why no fix can mend it.** In both of these histories a host has obeyed east in term 5, and then hears south's term 9.

1. South's term is from before the host's boot. East's take is the last command, so the host should go on.
2. The host and east were frozen. A stand-in ran with the crane's key, and south took that. The host must stop, or it obeys a console that has lost the crane.

The disk has nothing on term 9 in either. A boot's id in the term shows only that it is another boot's, in both. A comparison of ages would tell them apart, but clocks [stand still in a frozen machine](../../../docs/clocks.md#hidden-pauses), so the take can look younger in both. To go on in the first is to go on in the second, so the crane stops.

A right clock is behind the last term too, for a second after each of several commands in one second. A crane that boots and is taken so soon meets the same choice.

**Test.** `no_console_that_comes_back_gets_a_crane_that_was_taken_with_its_clock_behind` allows one stop, and no more.

[The manual](../../../docs/limits.md#what-no-transport-can-do) lists it.
