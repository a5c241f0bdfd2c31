# VG4. A start beside a running camera said `deadline_missed`

Status: fixed

Found by the outside test of the fixes of monitoring, reloads and fleets (a model).

**How it showed.** Both ends started while the application sent. After 10 s the sender had 0.9% missed, and an incident `unknown` of 1 ms.

**Cause.** Refusals during the start were only put off, and all counted in the first step after it.

**Fix.** They are dropped if the start took under 3 s, or if the crane was waiting for a take. After a longer search they count.

**Cost.** None known.

**Test.** `refusals_before_the_first_epoch_count_only_after_a_long_search`. The finder's script failed before the fix and holds after it. The unit tests were run only with the fix.
