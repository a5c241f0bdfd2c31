# QO3. After step 1's way back, no later package changed what runs

Status: fixed

Found by the outside test of the operator's tools (a model), on machines with systemd.

**How it showed.** A later upgrade left each such machine on 0.3.0, while `fleet status` called it up to date.

**Cause.** The way back left the units that run the old program.

**Fix.** It deletes them.

**Cost.** None.

**Test.** None in CI. The finder's script holds with the new way back.
