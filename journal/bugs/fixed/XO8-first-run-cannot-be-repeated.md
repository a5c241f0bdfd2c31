# XO8. A first run of `hawser fleet` that fails cannot be repeated

Status: fixed

Found by the outside test of operations (a model).

**How it showed.** The disk filled between the key and the ledger, and the next run asked for a backup. A killed `keygen`, `token` or `init` left an empty file, which the next refused to replace.

**Cause.** A key with no ledger looks like a restore. A new file got its name before its text.

**Fix.** A first run saves a ledger that says so before it saves the key. A new file gets its name only when it is whole, and `init` writes all its files before it names any.

**Cost.** Three more syncs at a first run, and one for each new file. A kill of those three commands can leave a hidden temporary file. One of `init` among its last renames leaves some whole files, which the next run names.

**Test.** `interruptions::a_first_run_can_be_repeated_and_leaves_no_stray_secret` and `interruptions::a_secret_has_its_name_only_once_it_is_whole`.
