# OG1. A host that does not hear, and has nothing to send, keeps its crane for ever

Status: fixed

Found by [the outside check under load](../../runs/check-under-load.md) (a model), on real processes. 0.3.0 has it too.

**How it showed.** With `takeover_after = "500ms"`, a host was cut off one way while its crane was idle. It still had the crane 12 s later, in 8 of 8 runs, also where video and commands began meanwhile.
A host that does not hear its desks either has no commands to send, so nothing woke it.

**Cause.** A controller says that it is deaf only while it asks for answers. With no messages it asks for only the first 500 ms of a search, and the crane acts from 750 ms.

**Fix.** A controller with a list of consoles asks for as long as it misses its crane. It sends no more packets for that.

**Test.** `a_controller_that_does_not_hear_is_replaced_although_it_has_nothing_to_send`, which failed before.
