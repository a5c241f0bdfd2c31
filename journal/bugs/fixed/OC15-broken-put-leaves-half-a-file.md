# OC15. A `put` that broke off left half a file

Status: fixed

Found by the third outside test of the operator's tools (a model), as a lead.

**How it showed.** By reading: the manual's `put` wrote over `main.toml`, and `roll_out` did not put the old file back if that failed.

**Cause.** A connection that breaks looks like the end of the file. The first half of a file can be valid, such as a relay's without its revocations.

**Fix.** `put` writes `main.new`, compares its checksum, syncs it, and only then renames it.

**Cost.** Operators must copy the new `put`.

**Test.** `the_operations_guide_does_what_it_says` now cuts each `put` short. That step was not run with the old `put`.
