# RB1. A standby relay was lost when its name's lowest address changed

Status: fixed

Found by the outside test of the core (a model).

**How it showed.** The unused IPv4 addresses of two dual-stack relays were renumbered. An upgrade of the relays then missed 1,013 of 5,600 messages.

**Cause.** A name was known by its lowest address, and no entry was ever removed. The old entry kept the working address from the new one.

**Fix.** A name keeps its entry while it has the address in use. [The decision](../../decisions/addresses-of-a-name.md) has the design.

**Cost.** None known.

**Test.** `a_changed_name_keeps_its_working_address_or_finds_the_new_one`, in `sockets/names.rs`. It needs the new interface, so only the script was seen to fail before the fix. It now misses none.
