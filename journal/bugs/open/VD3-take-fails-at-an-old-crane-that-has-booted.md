# VD3. A new console's take fails at a crane of 0.3 that has just booted

Status: open

Found by the outside test of the fixes of control (a model). The cause is from reading, and the fix is only proposed.

`control`

- **Script.** `vd3-take-fails-at-an-old-crane-that-has-booted.py`. It needs c538f867 in `$HAWSER_0_3`.
- **Promise.** handover.md: a take fails for a command or a restart *since it was given*. This one is given after the crane is ready, and nobody else gives any.
- **Shows.** A take that is given before the console has heard the booted crane fails as `overtaken`: 8 of 8, and 8 of 8 with `take --waiting`. A second take works. With a new crane, 0 of 8.
- **Cause.** `connection/precedence.rs`, `hear_age` (2c9b0cd0): with no age, any new challenge counts as a command at the moment that it is heard.
- **Fix.** With no age, treat a `Wait::ForTake` as a new crane's answer is treated. Mind VD4: the safe choice may be to keep the refusal, and name it in the CHANGELOG.
- **c538f867** at both ends: 0 of 8, so this is a regression.

**Test.** [Its script](../../../tests/open-bugs/control/vd3-take-fails-at-an-old-crane-that-has-booted.py) is expected to fail.
