# VD4. A held take acts after a later take, if the crane boots between

Status: open

Found by the outside test of the fixes of control (a model). The cause is from reading, and the fix is only proposed.

`control`

- **Script.** `vd4-held-take-outlives-a-later-take-and-a-boot.py`
- **Promise.** handover.md: a held take "fails if the crane has obeyed any take or release since it was given".
- **Shows.** South is paused with a take. East takes the crane, which then boots. South wakes, succeeds and drives. 4 of 4. With a restart in place of the boot it fails, rightly. It all must fit in 2 s, so in practice it needs a new container.
- **Cause.** `connection/responder.rs`, `age`: `Untaken` gives 2^64 - 1, although a boot has only forgotten the takes.
- **Fix.** Count from the process's start there too. The cost: a take that is given before the crane has started fails.
- **c538f867** has it too.

**Test.** [Its script](../../../tests/open-bugs/control/vd4-held-take-outlives-a-later-take-and-a-boot.py) is expected to fail.
