# YO14. `put` damages a file in UTF-16

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** `put` exited with 0, and the host could not read a file that was sound.

**Cause.** A shell's variable drops null bytes, and the checksum was of what was left.

**Fix.** The variable holds the file in base64, so no secret goes to a temporary file. The search for a tunnel in a file ignores null bytes too.

**Cost.** None.

**Test.** `deploy::a_file_is_put_byte_for_byte`.
