# GD2. Errors show private keys

Status: fixed

Found by the outside test of guards (a model).

**How it showed.** A PEM key under `api.key`, or a key with no final `=` under `key.file`, was printed by `hawser check` and in the log.

**Cause.** `redact` hid only base64 that ends in `=`.

**Fix.** It also hides all between a private key's PEM markers, and any base64 of 32 characters or more that looks random, with its further lines. So does the error for a file that cannot be read.

**Rejected.** To hide every long run of base64 would hide most paths, since `/` is in its alphabet.

**Still open.** A command may repeat a secret that was typed as its argument, as `hawser survey --secret` does.

**Cost.** A path with a long hash in it is partly hidden in an error.

**Test.** `a_secret_in_place_of_a_files_name_is_hidden_in_any_form_and_a_name_is_not`.
