# LD9. A desk that reloads its command stream logs no end of its epoch

Status: open

Found by the outside check of the first fixes (a model). 0.3.0 has it too.

**How it shows.** A reload changes the deadline of a controlling desk's streams. Its log has `new_epoch`, a `desk` line with the cause `host_gone`, and later the next `new_epoch`, but no `epoch_ended` for the commands. The host and the crane both log the clean end, with all its numbers.

**Cause.** Not traced.
