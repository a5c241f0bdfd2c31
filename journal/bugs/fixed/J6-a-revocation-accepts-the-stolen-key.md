# J6. A revocation accepts a stolen key that had left the inventory

Status: fixed

Found by the outside test of operations (a model).

**How it showed.** A key was replaced in one run, and its crane revoked in the next. The stolen key was then accepted again.

**Cause.** Only the keys of the last run's file were noted.

**Fix.** Each own key that a machine gives up goes into `retired-keys`, and so does a derived key that gives way to an own one. A machine that leaves has its keys kept there, so it may return with them unless it is revoked meanwhile.

**Still open.** A revocation also refuses the key that the crane has then, even if that was made after the theft. The files cannot show when the theft was, and to refuse is the safe guess.

**Cost.** An own key from a rotation that was given up cannot be listed again. A crane that returns from a host with its own key to one with derived keys needs a higher `key_version`, if that host once replaced the derived one.

**Test.** `a_key_that_has_been_replaced_never_returns` and `a_revocation_refuses_a_key_that_left_in_an_earlier_run`.
