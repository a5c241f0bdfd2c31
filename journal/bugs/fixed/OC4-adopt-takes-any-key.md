# OC4. `--adopt` took a wrong key, or made a new one

Status: fixed

Found by the third outside test of the operator's tools (a model).

**How it showed.** With the ledger lost and a wrong `--key`, the refusal advised `--adopt`. That gave every host other secrets, and the right key was then refused.

**Cause.** `--adopt` dropped every doubt about the old files, also that about the key. An empty directory counted as a new fleet.

**Fix.** A key from which no secret in the output follows is refused first, with or without `--adopt`. That option never makes a key.

**Cost.** None. An empty directory cannot show that a key is wrong, so the manual says to copy one host's file back first.

**Test.** `an_inventory_is_adopted_with_no_wrong_key_and_no_new_one`. It failed before the fix. The finder's script holds now.
