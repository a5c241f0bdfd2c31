# LD9. A desk that reloads its command stream logs no end of its epoch

Status: fixed

Found by the outside check of the first fixes (a model). 0.3.0 has it too.

**How it shows.** A reload changes the deadline of a controlling desk's streams. Its log has `new_epoch`, a `desk` line with the cause `host_gone`, and later the next `new_epoch`, but no `epoch_ended` for the commands. The host and the crane both log the clean end, with all its numbers.

**Cause.** The port, which has the log and the counts of refused messages, was dropped as soon as its successor joined. The end of the old stream comes a round trip later, and found no port that showed it.

**Fix.** A send port that is replaced gives up only its socket and its name, and stays until its last stream is removed. The `desk` line of a desk's own reload has the cause `reloaded`.

**Test.** `accounts/desks.rs` demands an end in each of the three logs for every epoch but the last. `api::edits` has that cause, and the ends on both routes. The outside test of desks found it again as XD12.
