# UB9. A reload closes an RTP gateway's second port

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** At 450 reports a second, 10 reloads left 2 to 5 neither sent nor refused.

**Cause.** `Camera::bind` did not use `KeptSockets`, and a close did not read that socket.

**Fix.** Both now do. It costs nothing.

**Test.** `a_reload_keeps_the_socket_of_the_second_port`. It failed before the fix.
