# CC9. A restart with the LAN down opened a group to another link

Status: fixed

**Found by** the third outside test of clients (a model).

**How it showed.** The file named no `interface`. With the group's own route gone, a new process took the route `224.0.0.0/4`, and 20 of 20 datagrams from the modem's link entered the stream.

**Cause.** Only the process remembered the narrower route.

**Fix.** The route for all groups counts as a default route, and so names no interface for a listener.

**Limit.** Of two narrower routes to different links, a start still takes the one that is there. A file with no `interface` draws a warning. To count only a route for the very group would stop hosts with `239.0.0.0/8`, which the released manual allows.

**Test.** `no_gateway_hears_a_link_that_was_not_named_also_once_its_own_is_down`, by its third case.
