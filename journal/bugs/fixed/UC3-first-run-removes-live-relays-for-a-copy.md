# UC3. The first run with a ledger, and `--adopt`, deleted copies and listed live hosts as removed

Status: fixed

**Found by** the outside test of the operator's tools (a model).

**How it showed.** `relays/old/fibre-1.toml` was deleted and listed as `removed`, so the roll-out restarted the live relay. With `centres/north.bak`, the run failed and named no copy.

**Cause.** Only a kept ledger could tell a copy. These runs took every file for one that a host runs.

**Fix.** A file is a copy if no inventory gives its name, or if it has the name and a key of one of the inventory's hosts. No run reads a host's state or ports from a copy.
These runs also set aside whatever they list as removed.

**Cost.** The secrets of a host that such a run removes stay in `strays`.

**Not covered.** A copy such as `centres/north/old.toml` may be a host that was renamed. The first run refuses and names it, and `--adopt` lists it as `removed`.

**Tests.** `copies_are_no_hosts_in_the_first_run_with_a_ledger_or_in_one_that_adopts` and `a_run_that_cannot_tell_a_copy_from_a_host_lists_it_but_keeps_it`, which failed before.
