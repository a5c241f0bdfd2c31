# TC11. `hawser fleet` deleted an operator's copies with no word

Status: fixed

**Found by** the outside test of the upgrade (a model), as a lead.

**How it showed.** A copy such as `centres/north.bak` was emptied by the next run. `cranes/crane-0001.old.toml` was also listed as a `removed` host.

**Cause.** Any file with the fleet's first line counted as one that a run had written.

**Fix.** A run deletes only the files that it lists as removed, and lists none that its ledger never had. It moves the others to a new folder of `strays`, and names each.

**Cost.** Old secrets stay in `strays` until the operator removes them. A run with `--adopt`, or the first with a ledger, still deleted copies: see [UC3](UC3-first-run-removes-live-relays-for-a-copy.md).

**Test.** `an_operators_copies_are_set_aside_with_a_word_and_are_no_hosts`, which failed before.
