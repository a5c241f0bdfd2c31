# B9. A new host takes every desks crane

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** A new host whose name sorted first took every desk's crane away.

**Cause.** A port belonged to the one stream whose entry had the gateway, and that entry moved.

**Fix.** Every host's stream gets the port's settings when the file is read. A port belongs to the desk, and closes with the last of them.

**What failed.** That alone changed nothing, since a send port's `frame_id` was its host's `id`. It is now the desk's number.

**Test.** `a_desk_keeps_its_crane_when_another_host_comes_or_goes_and_loses_it_when_a_port_moves`. It failed before the fix.
