# DA7. Long cut then the old cranes picture

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** After a cut of 22 s, the player kept that crane's picture when the desk got another.

**Cause.** The splice passed on a gap of over 32,768 numbers, which a player takes for a step back.

**Fix.** That of [Y6](Y6-camera-restarts-with-the-same-ssrc.md), which lets no number jump.

**Test.** `no_outage_makes_the_numbers_go_back`. It was written after that fix.
