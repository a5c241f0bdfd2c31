# ZL4. To renew an old root, or leave its last CRL, let a revoked client in

Status: fixed

Found by the outside test of the gateways' fixes (a model).

**How it showed.** The new key's CRL revoked a client of the old key. It was obeyed again once the old root was renewed, or while that root's CRL was in the file.

**Cause.** A list spared another root of its name, in case both had issued the same serial number.

**Fix.** A serial number of 8 bytes or more is random, so it is revoked under every root of that name.

**Cost.** A shorter one still spares the other root, since two authorities that count from 1 must not revoke each other's clients. `check`, a start and a reload warn of each such file, and name the remedy.

**Test.** `a_random_serial_number_is_revoked_under_every_root_of_its_name`, which failed before the fix. The script holds in both forms.
