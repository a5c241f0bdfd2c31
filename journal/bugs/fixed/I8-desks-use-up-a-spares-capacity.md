# I8. Desks use up a spares capacity

Status: fixed

Found by the outside test of control (a model).

**How it showed.** A spare with `capacity = 2` and two desks took no crane over.

**Cause.** Every initiator took a seat.

**Fix.** Only cranes share their endpoint's seats and its drain.

**Cost.** None known.

**Test.** `a_spares_desk_leaves_it_room_for_a_crane`.
