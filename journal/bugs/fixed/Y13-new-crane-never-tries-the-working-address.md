# Y13. A new peer never tried the working address

Status: fixed

Found by the outside test of field conditions (a model).

**How it showed.** A relay's name gained a lower address that was out of reach. A peer that was added then missed 2,000 of 2,000 messages.

**Cause.** The first peer called the working address in its own right, so the name could not try it.

**Fix.** A list of addresses joins the entry that already calls one of them. [The decision](../../decisions/addresses-of-a-name.md) has the design.

**Cost.** None known.

**Test.** `a_changed_name_keeps_its_working_address_or_finds_the_new_one`, in `sockets/names.rs`. It needs the new interface, so only the script was seen to fail before the fix. It now misses none.
