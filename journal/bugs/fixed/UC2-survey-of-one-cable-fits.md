# UC2. A survey whose paths all left by one cable said FITS

Status: fixed

**Found by** the outside test of the operator's tools (a model).

**How it showed.** With no `%INTERFACE`, the routes sent both paths through the fibre. The modem got the fibre's figures, and with the fibre pulled nothing arrived.

**Cause.** `probe` never asked by which interface a path leaves.

**Fix.** It asks the kernel as an endpoint does, and refuses two paths on one interface.

**Cost.** A crane behind a router that parts the paths must name its one interface for each. `probe` and `judge` then say that the verdict does not cover a cut of it.

**Not covered.** An older recording does not say where a path with no interface left. The routes are asked only at the start.

**Test.** `two_paths_share_an_interface_only_if_both_name_it_and_a_router_could_part_them`, which failed before.
