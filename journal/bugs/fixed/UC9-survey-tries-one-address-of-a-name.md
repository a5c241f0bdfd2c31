# UC9. `survey probe` tried only the first address of a name

Status: fixed

**Found by** the outside test of the operator's tools (a model), as a lead.

**How it showed.** With the listener at a name's second address, `probe` failed with "nothing answers". An endpoint tries each.

**Cause.** It kept only the first.

**Fix.** Paths that have had no answer take their next address, and the call starts again. Each try takes five seconds.

**Test.** `a_name_is_surveyed_at_whichever_of_its_addresses_answers`, which failed before.
