# Y3. An address that has left the DNS stays in use

Status: fixed

**Found by** the outside test of networks in the field (a model).

**How it showed.** A relay's name lost its old address. The crane stayed there, the restarted centre went to the new one, and all 4,000 messages missed.

**The cause.** The settings listed only names with several addresses, so the sockets never heard that a name was down to one.

**The fix.** The settings list every name, and a name with one address removes its entry.

**The cost.** None.

**The test** is `an_address_that_has_left_its_name_is_no_longer_called`, in `program/modems.rs`.

**Later.** RB4 is the case in which a reload replaces the name with its own lowest address, written as a number.
