# VD5. A held take acts after a later release at the same console

Status: open

Found by the outside test of the fixes of control (a model). The cause is from reading, and the fix is only proposed.

`control`

- **Script.** `vd5-held-take-acts-after-its-own-release.py`
- **Promise.** handover.md: "A take that is held up undoes no later command", and "a release ends an earlier take that is still under way". The table's "it changes nothing" at a console that is not in control contradicts those here.
- **Shows.** North has the crane. South's take is held for 0.6 s. South's later release fails with "not in control". The take then succeeds, and south drives. 3 of 3. If south had the crane at first, the take fails. With only the console paused, and not the command, 0 of 18.
- **Cause.** `connection/initiator.rs`, `release`: `released_at` is set only if `has_released()`.
- **Fix.** Note when every release was *given*, whatever its outcome, and refuse takes that were given before that.
- **c538f867** has it too.

**Test.** [Its script](../../../tests/open-bugs/control/vd5-held-take-acts-after-its-own-release.py) is expected to fail.
