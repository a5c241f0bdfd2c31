# J13. Two files for one host

Status: fixed

Found by the outside test of operations (a model).

**How it showed.** A host that was written into another centre's table got a second file, which replaced its real one.

**Cause.** The loop knows a machine only by its name.

**Fix.** A second machine of one name, of any kind, is refused unless `[targets]` tells them apart. Two that earlier runs had draw a warning.

**Test.** `two_files_for_one_name_need_two_targets`.
