# OC3. A list that could not be read was skipped in silence

Status: fixed

Found by the third outside test of the operator's tools (a model).

**How it showed.** A list was appended to a `client_ca` in UTF-16. The reload succeeded, and the revoked client released a crane. The same happened if the list had lost its first line.

**Cause.** PEM skips whatever lies between its sections.

**Fix.** A file that is only partly in UTF-16 is refused. So is one with more first or last lines of lists than lists that were read.

**Cost.** Such a file no longer loads.

**Test.** `a_list_that_cannot_be_read_is_not_skipped`. It failed before the fix. The finder's script holds now.
