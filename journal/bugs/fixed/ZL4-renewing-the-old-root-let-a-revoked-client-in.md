# ZL4. To renew an old root, or leave its last CRL, let a revoked client in

Status: fixed

Found by the outside test of the gateways' fixes (a model).

**How it showed.** The new key's CRL revoked a client of the old key. It was obeyed again once the old root was renewed, or while that root's CRL was in the file.

**Cause.** A list spared another root of its name, in case both had issued the same serial number.

**Fix.** A serial number of 8 bytes or more is random, so it is revoked under every root of that name. A shorter one is revoked under each root that the signer may have replaced: one that has made no list since the signer began, and is older or had issued that certificate by then.

**Cost.** A short serial number still spares a root that goes on making lists. Such a file is the same as one with two authorities that both count from 1, and those must not revoke each other's clients. Of two such authorities, one whose last list is older than the other's root can now lose a client. `check`, a start and a reload warn of each such file, and name the remedy.

**Test.** `a_random_serial_number_is_revoked_under_every_root_of_its_name` and `a_root_that_has_replaced_another_revokes_its_clients_although_that_is_renewed_or_has_left_a_list`. Both failed before their fix. The script holds in both forms.
