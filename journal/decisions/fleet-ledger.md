# One ledger for a fleet, and files that name their run

**The problem.** `hawser fleet` knew its history from the last run's files and four small ones. A crane that left for one run, a run that failed, or a restore each hid part of it, and a stolen key came back. Narrow fixes caused two regressions (OA1, VA3).

**The ledger** has two parts. What is *retired* only grows, and is saved before any file. What is *deployed* is saved once the list has been printed, and each run is judged against that.
One rule retires keys: a key that a present end had, and that no file has now. It is JSON, since TOML that is cut short can still be valid.

**Only a host can notice a restore.** The options were weighed on paper, and the last was built:

1. A serial or a date in each file. The runs after a restore soon pass the lost one, so the host would take them.
2. A comparison of contents. It works for a relay's list, but a crane's host cannot tell an old key from a new one.
3. Each changed file names its run and the 63 before, by their hashes. It is a comment, so hosts of 0.2 and 0.3 read it, and unchanged files stay as they are. It replaces the header's blank line, so `hawser fleet` of 0.3 refuses such an output.

To insist, `--adopt` begins a new series, which is dated. A fresh start does too, so the files of an earlier key are older.

**Added later.** A host keeps its last run on its disk, and refuses to start with an older file. A run that retires a key also reaches each machine that could accept it. [RS1](../bugs/fixed/RS1-older-copy-lets-a-stolen-crane-back.md) and [VH5](../bugs/fixed/VH5-current-file-does-not-start.md) have the reasons and the costs.

**The first ledger** finds each version by deriving keys until one matches. It refuses an output that is not whole.

**Costs.** The output must be kept, and not only the key. A rotation that was given up cannot use its version again. With `takeover_after`, to remove any standby needs `takeover = false` first, as the manual already said.
