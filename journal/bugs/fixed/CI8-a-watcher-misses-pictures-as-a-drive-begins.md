# CI8. A watcher misses pictures with no number if its host stops as a drive begins

Status: fixed

Found by CI, in `desks-faults-direct`. Its record was not kept. With five times the messages and only kills and stops, the same rule broke in 4 of 9 runs, each time in this way.

**How it showed.** A host is stopped between a direct assignment and its commit. The crane refuses pictures until the desk reaches it. The watcher's epoch goes on with that desk's copy, and has no gap for them.

**Cause.** The crane counted what it refused only after the end of a drive's epoch, or after a switch.

**Fix.** It also counts that after an epoch with its host, while a desk drives or may begin to.
By reading, an old word that the messages go elsewhere could also give a copy a false number, if it came after the epoch's first messages and before their count. The host now drops such a word.

**Cost.** Desks can get numbers for pictures that the crane has refused, as they already did in a switch.

**Test.** `a_recorder_gets_numbers_for_the_pictures_between_a_hosts_stop_and_the_start_of_a_drive`, which failed 2 of 3 runs before, and `an_old_word_that_the_messages_go_elsewhere_gives_no_copy_a_place`.
