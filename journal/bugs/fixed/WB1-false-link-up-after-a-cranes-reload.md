# WB1. A crane got `link_up` for a desk that was cut off

Status: fixed

Found by the outside test of the last fixes of desks and clients (a model).

**How it showed.** The desk was cut off, and the crane reloaded its command stream. Its application got `epoch`, `link_up`, and 0.1 ms later `link_down`.

**Cause.** The fix of [UB7](UB7-link-stays-down-after-a-reload.md) took a new epoch as proof that the far end is heard. Through a host, it proves only that the host is.

**Fix.** In an epoch with an origin, that `LinkUp` waits for a message, or for the host's word on the desk. A `LinkDown` cancels it.

**Cost.** If the desk is heard again by then, the `LinkUp` comes only after the epoch's first message, or once its start is checked for hidden pauses.

**Test.** `a_cranes_reload_does_not_say_that_a_silent_desk_is_heard`. The finder's script failed before the fix, and holds now.
