# VI7. The ring had new records, and was still version 2

Status: fixed

Found by the outside test of fixes (a model). The checked marks caused it.

**How it showed.** The library of d816df5f attached to a newer service. After a new epoch it got `NewEpoch` twice, and none of the 10 new messages.

**Cause.** Kinds 19 to 21 were added with no new version, and that library takes them for corrupt.

**Fix.** The rings are version 3. That library is now refused, with both versions and the remedy.

**Cost.** Libraries must be upgraded with the service.

**Test.** `a_library_that_lacks_some_kinds_of_record_is_refused`. It failed before the fix.
