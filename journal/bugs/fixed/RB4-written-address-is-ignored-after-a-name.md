# RB4. An address written as a number was ignored after a name

Status: fixed

Found by the outside test of the core (a model).

**How it showed.** A reload replaced a name by its lowest address. Datagrams still went to the other, and 3,000 of 3,000 messages missed.

**Cause.** The name's entry outlived the last path that listed it.

**Fix.** An address counts only while a path lists it. [The decision](../../decisions/addresses-of-a-name.md) has the design.

**Cost.** None known.

**Test.** `a_changed_name_keeps_its_working_address_or_finds_the_new_one`, in `sockets/names.rs`. It needs the new interface, so only the script was seen to fail before the fix. It now misses none.
