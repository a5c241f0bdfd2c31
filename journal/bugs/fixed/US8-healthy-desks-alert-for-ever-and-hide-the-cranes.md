# US8. Healthy desks kept an alert firing, and hid the cranes

Status: fixed

Found by a trial of a shift as a new user (a model).

**Cause.** A desk with an `address` has one path, so it was always `exposed`, and ranked above every sound crane, once for each host.

**Fix.** Such a desk is not meant to survive a cut, and is never exposed. One that goes through a single pool still is. A desk has one row. Desks take at most half of a list from the cranes, and only while they are in trouble.

**Tests.** `a_desk_in_the_room_is_not_exposed_but_any_other_peer_with_one_path_left_is`, `desks_take_at_most_half_of_a_list_from_the_cranes_and_only_if_they_are_in_trouble`.
