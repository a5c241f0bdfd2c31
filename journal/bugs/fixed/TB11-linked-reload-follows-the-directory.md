# TB11. A linked `reload` followed the working directory

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** After a change of directory, `reload` failed, or applied another file of the same name.

**Cause.** `Endpoint::open` kept a relative path.

**Fix.** It makes the path absolute.

**Test.** `a_linked_reload_reads_the_same_file_after_a_change_of_directory`.
