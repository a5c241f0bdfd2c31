# N3. A reload that renames a relay leaves the path dead

Status: fixed

**How it showed.** A reload gave a path's only relay a name, or a relay got a dead one's address. The path stayed dead, with the obstacle `no_relay`.

**The cause.** `Pool::set_relays` compared name and address, and kept the old active relay beside the new one. Every answer went to the first member with that address.

**The fix.** Members are matched by address. The name only gives the order.

**The tests** are `a_relay_that_gets_another_name_costs_no_miss` and `two_relays_that_change_places_cost_no_miss`. Both fail without the fix.

**The first cases.** `relays.py rename ab 1` and `swap` miss nothing. `inherit`, which kills a relay, misses 19 of 15,000.

**The cost.** None.

## The attack

A separate review covered the change, ran nothing new, and found no fault. Two names for one address could still give two members, but the configuration leaves the second out, with a warning.
