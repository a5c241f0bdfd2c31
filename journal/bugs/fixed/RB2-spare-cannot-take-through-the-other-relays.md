# RB2. A spare could not take a crane through the rest of the pool

Status: fixed

Found by the outside test of the core (a model).

**How it showed.** In pools of four, the spare lost the two relays that crane and controller used. Ten takes of ten failed.

**Cause.** A crane that had its controller at two relays attached nowhere else.

**Fix.** The pool knows where it hears each listed console (`hop/spares.rs`). While one is missing, it visits the relays after the first two, and keeps the one at which it finds it. The script's first take now succeeds.

**Cost.** While a spare is off, its cranes visit one more relay of each pool of over two, at all times. A visit lasts 2 s, and 5 s after the first round, so in a large pool the search is slow.

**Test.** `a_spare_can_take_a_crane_at_any_relay_of_the_pool`. It failed before the fix.
