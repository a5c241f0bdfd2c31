# OC14. A mistyped number in `revoked_cranes` drew no word

Status: fixed

Found by the third outside test of the operator's tools (a model), as a lead.

**How it showed.** A revocation of a crane that never was succeeded, and the stolen crane kept its keys.

**Cause.** Any number was taken for a crane that has left.

**Fix.** A new entry for a number that neither the ledger nor the inventory knows is refused. A ledger that has not seen every run cannot know, and warns.

**Cost.** A number cannot be revoked before it is used.

**Test.** `a_theft_of_a_crane_that_never_was_is_named`. It failed before the fix.
