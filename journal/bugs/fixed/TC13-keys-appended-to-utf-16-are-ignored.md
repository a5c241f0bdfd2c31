# TC13. Keys that were appended to a file in UTF-16 were ignored

Status: fixed

**Found by** the outside test of the upgrade (a model), as a lead.

**How it showed.** The file ended in a comment with no line end. An even number of bytes was appended in ASCII, and the file loaded without them.

**Cause.** In UTF-16, two such bytes are one Chinese character, so they became a part of the comment.

**Fix.** A file in UTF-16 is refused, with its line, if a stretch with no zero byte reads as TOML that sets a key. To refuse all printable stretches would refuse real Chinese.

**Cost.** Appended text that sets no key, or is not valid TOML, still passes as a comment.

**Test.** `keys_that_a_shell_appends_to_utf_16_do_not_vanish_in_its_last_comment`, which failed before.
