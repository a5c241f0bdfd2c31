# M5. Two slow relays trapped a crane

Status: fixed

Found by the outside test of a whole port's record (a model).

**How it showed.** With the fibre cut and two of four relays 30 ms slower, cranes never tried the sound ones.

**Cause.** The initiator stayed attached to both, so the responder had its two relays and offered no third.

**Fix.** An initiator whose active relay is blamed but still carries leaves those with a longer back-off, if an unblamed one answers.

**Cost.** The path has no standby until the responder has found the next relay.

**Test.** `a_crane_whose_fibre_is_cut_gets_past_two_relays_that_are_too_slow`. It failed before the fix.

**What failed.** Leaving every blamed relay also left the one that a migration was about to go to. Doing it while idle raised an idle end from 38 to 44 datagrams a second. Without keeping a relay left when the active one was blamed again, the test failed on every seed.
