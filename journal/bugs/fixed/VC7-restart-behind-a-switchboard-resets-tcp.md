# VC7. Behind a switchboard, a crane's restart reset the tunnel's TCP

Status: fixed

Found by the outside test of the fixes of readers and sockets (a model).

**How it showed.** No desk had the crane before or after the restart, yet the next write was reset.

**Cause.** The tunnel's memory had no desk, so the first word of any desk counted as a change.

**Fix.** The memory's first line has the desk, and the first word is compared with it.

**Cost.** An older memory has no desk, so the upgrade itself resets such a crane's connections once.

**Tests.** `the_first_word_of_a_desk_ends_the_flows_of_any_other_desk`, which failed before the fix, and `the_first_line_keeps_the_desk_if_there_is_one`.
