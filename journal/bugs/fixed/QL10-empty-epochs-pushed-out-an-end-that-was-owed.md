# QL10. Other epochs pushed out an end that was still owed

Status: fixed

Found by reading, and by the outside test of clients (a model).

**How it showed.** A host came back after another had had eight epochs. Its last 100 messages were in no frame, or only in an `unreported` line.

**Cause.** A stream kept its last eight ends, whoever had had them.

**Fix.** Each end also keeps the last four ends with numbers of each console or desk, up to 256.

**Cost.** Up to 16 KiB of notes for each of a crane's streams of commands, and four notes for other streams with one peer. None is kept while the file is half full.

**Test.** `a_far_end_that_returns_after_many_others_has_its_last_numbers_named_as_lost`. It came with the fix, whose calls it needs.
