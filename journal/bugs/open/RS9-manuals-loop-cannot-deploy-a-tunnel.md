# RS9. Manuals loop cannot deploy a tunnel

Status: open

**Found by** the outside test of backups and restores (a model).

**The case that fails.** The loop of docs/operations.md must deploy what `hawser fleet` writes, also with the `[tunnel]` of docs/tunnel.md. A relay, a crane and a centre's host each run a real systemd with the package. `put` and `roll_out` are read from the manual in $PROJECT, and `ssh` enters those machines. With --control the inventory has no tunnel.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/restore/rs9-manuals-loop-cannot-deploy-a-tunnel.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
