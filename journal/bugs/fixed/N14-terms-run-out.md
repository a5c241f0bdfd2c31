# N14. The terms run out, and two takes both succeed

Status: fixed

**How it showed.** On the arbiter alone. After one false request, or a wall clock past 2106, the term stayed at 2³² − 1, so no take was ever out of date.

**The cause.** Terms stopped at their greatest value.

**The fix.** They are serial numbers, which wrap. The trial patch ignored high terms, and left those of an accepted *resume* and of the disk. With wrapping, no value is special.

**The test** is `of_two_takes_at_once_one_fails_whatever_term_a_clock_a_console_or_the_disk_has_brought`. It has the three cases of the first test, and the two that were left.

**The cost.** Two terms that are over 68 years apart compare the wrong way round. That matters only in an inquiry, and the crane raises its term when it hears such a console.

## The attack

A separate review covered the comparisons of terms, and found no fault. The test fails when terms stop at their greatest value again.
