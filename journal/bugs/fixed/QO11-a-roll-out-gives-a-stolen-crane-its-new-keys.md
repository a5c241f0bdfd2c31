# QO11. `roll_out` gave a stolen crane its new keys

Status: fixed

Found by the outside test of the operator's tools (a model), on machines with systemd.

**How it showed.** The stolen computer was switched on after its revocation. The next `roll_out` put its new file there, and it got commands again.

**Cause.** A revocation lists the machine's own file as changed, and `ssh` still reaches the thief.

**Fix.** The run adds that file to `DIR/stolen`, and `scripts/deploy` keeps it back until the operator deletes the line. 0.3.0's `hawser` writes no such list, so the old side of an upgrade still lacks this.

**Cost.** One step for each replacement.

**Test.** `a_stolen_crane_gets_no_file_until_it_has_been_replaced`, which failed before.
