# VD5. A held take acts after a later release at the same console

Status: fixed

Found by the outside test of the fixes of control (a model).

**How it showed.** A take at a console that stood by was held for 0.6 s. A later release there failed with "not in control", and the take then succeeded.

**Cause.** A console noted the time of a release only if the crane might be its own.

**Fix.** It notes when each release was given, even one that then fails, and refuses takes from before that.

**Cost.** None is known.

**Test.** `a_release_that_fails_still_ends_the_earlier_takes_of_its_console_and_no_later_one`. It was not run before the fix. The script holds now.
