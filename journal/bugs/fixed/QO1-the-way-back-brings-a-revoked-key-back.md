# QO1. The upgrade's way back brought a revoked key back

Status: fixed

Found by the outside test of the operator's tools (a model), on machines with systemd.

**How it showed.** A crane was revoked after step 5. After the way back, the stolen computer got commands again.

**Cause.** The old inventory stood still from step 5 on.

**Fix.** The way back first applies each edit since then to the old inventory, and makes its files anew.

**Cost.** None.

**Test.** `the_way_back_from_an_upgrade_keeps_a_revocation`.
