# RB3. Each restart waited at a name's dead addresses

Status: fixed

Found by the outside test of the core (a model).

**How it showed.** With three addresses, of which the last worked, delivery resumed 685 to 692 ms after a restart.

**Cause.** They were tried one at a time, after 250 ms and then 375 ms.

**Fix.** Until one has answered, up to seven others are tried together, after 100 ms. The script now gives 161 to 163 ms.

**Cost.** More copies of the first datagrams, also on a sound link whose round trip is over 100 ms.

**Test.** `every_address_of_a_new_name_is_called_within_100_ms`. Only the script was seen to fail before the fix.
