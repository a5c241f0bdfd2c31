# VG3. A standby that never had control said `deadline_missed`

Status: fixed

Found by the outside test of the fixes of monitoring, reloads and fleets (a model).

**How it showed.** A crane and two consoles started, and one took it after 5 s. The other then had 26% missed, though nothing was sent.

**Cause.** Only a wait of under 3 s was excused when a stream turned out to be a standby.

**Fix.** The whole wait is excused, unless the stream has run in a session. The status's minute takes only the part of that excuse that lies in it, so a long wait hides no later outage.

**Cost.** None known. At the console that takes the crane, a wait of over 3 s still counts as time down.

**Test.** `a_long_wait_for_the_first_take_is_no_miss_of_a_console_that_never_had_control` and `a_long_wait_to_become_a_standby_excuses_no_later_outage`. The finder's script failed before the fix and holds after it. The unit tests were run only with the fix.
