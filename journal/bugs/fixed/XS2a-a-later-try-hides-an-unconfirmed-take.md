# XS2a. In a take of many, a later try hides one that was not confirmed

Status: fixed

Found by the outside test of the fixes to commands (a model), by reading.

**How it showed.** It was not seen on real processes. A crane's first try could act unconfirmed, and its last be refused as too old, which says that it "has had no effect". With `--waiting` the crane was left out.

**Cause.** Only the last try was reported. `hawser take` always did that, and [XS2](XS2-a-release-of-many-gives-cranes-to-the-standby.md) gave it to the libraries.

**Fix.** A failure that may have acted is kept, and only a success replaces it.

**Cost.** Such a crane is reported as unconfirmed, also where a later refusal would say more.

**Test.** `only_a_success_hides_a_try_that_may_have_acted`.
