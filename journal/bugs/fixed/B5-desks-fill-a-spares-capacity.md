# B5. Desks fill a spares capacity

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** A drain gave no crane to a spare with `capacity = 2` and three desks.

**Cause.** Every initiator took a seat.

**Fix.** Only cranes share their endpoint's seats and its drain.

**Cost.** None known.

**Test.** `a_spares_desk_leaves_it_room_for_a_crane`.
