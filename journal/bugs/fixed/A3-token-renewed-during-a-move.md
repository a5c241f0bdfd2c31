# A3. Token renewed during a move

Status: fixed

**Found by** the outside test of the core (a model).

**How it showed.** A centre reloaded with renewed tokens just as it moved four cranes. Each lost 43 to 155 messages, on two clean paths.

**Cause.** A new route always took the shared socket, and a path with another socket dropped its working trunks before the new ones were open. So did any change of `bind`, `dscp` or `ecn`, and a move that was given up.

**Fix.** A path that is bound as before keeps its socket. `HopClient::follow_socket` is the one way to change it: it uses the old trunk until the new one has answered, and ends one change before the next begins.
A move whose new socket gets nothing is given up after 0.8 s, while the old trunk is still there.

**Cost.** An old binding stays in use for up to a second. A connection with a round trip of over about 0.3 s no longer moves.

**Tests.** `a_route_with_another_socket_loses_nothing_at_any_moment_of_a_move` and `a_move_that_is_given_up_because_its_socket_gets_nothing_loses_nothing` lost 125 and 200 messages before the fix.
The script held in 2 runs of 2, but it had also held in the one run just before the fix.
