# UB9. A reload closes an RTP gateway's second port

Status: open

Found by the outside test of clients (a model).

**How it shows.** At 450 reports a second, 10 reloads left 2 to 5 neither sent nor refused.

**Cause,** by reading. `Camera::bind` does not use `KeptSockets`.

**Fix.** There was no time.

**Test.** None: a report must come within the reload's instant.
