# VD3. A new console's take failed at a crane of 0.3 that had just booted

Status: fixed

Found by the outside test of the fixes of control (a model).

**How it showed.** A take that was given before the console had heard the booted crane failed as `overtaken`, 8 times of 8.

**Cause.** That crane tells no age, so each new challenge counted as a command at the moment that it was heard.

**Fix.** A crane that waits for a take has had no command since its boot. So its last one counts from when the console began to call it in vain.

**Cost.** With such a crane, a console that is cut off cannot tell if another's take and a boot both fall between its command and the crane's answer. A console that had not missed the crane yet still fails once.

**Test.** `a_booted_crane_that_tells_no_age_obeys_a_take_from_while_it_was_missing` checks the rule. The finder's script, which needs that release, failed before the fix and holds.
