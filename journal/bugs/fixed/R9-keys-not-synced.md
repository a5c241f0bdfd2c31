# R9. Keys are never synced to the disk

Status: fixed

**How it showed.** `hawser keygen` printed the public key, and `hawser fleet` wrote 4,112 files from a new `fleet.key`, with no `fsync`.

**Cause.** `secrets::create` only wrote.

**Fix.** It syncs the file and its directory, and each new directory above that is synced into its parent. If that fails, the file is removed and the command fails.
A fleet's other files are not synced: the key and the inventory give them again.

**Test.** `setup::a_key_and_its_name_are_on_the_disk_before_anything_follows_from_it`, which reads the order of the system calls. No power was cut.

**The first case** (`keys_not_synced.py`): passes.

**Cost.** Two syncs for each file that these commands create.

## The attack

The change was only read, and nothing was found. No new case was run.
