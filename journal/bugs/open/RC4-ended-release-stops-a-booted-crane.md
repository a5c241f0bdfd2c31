# RC4. A release that a take has ended stops the crane at its next boot

Status: open

Found by the third outside test of the core (a model).

**How it showed.** South releases and is switched off, and north takes. After all have booted, north's `take_waiting` does not get the crane. A take mends it. It is new with Z3's fix.

**Cause.** A Wait has no term, so `ConsoleState::follow` repeats the release for any crane that waits.

**Considered.** A term in the Wait. But a waiting crane's term also rises with no take, by what it hears, and the console's record does not say whether its release was confirmed. So that alone could drop a release that still holds.
Nor would the term from the crane's disk do. A console that releases a waiting crane keeps an older term, so a backup of that disk would undo its release.

**Test.** [Its script](../../../tests/open-bugs/control/rc4-ended-release-stops-a-booted-crane.py) is expected to fail.
