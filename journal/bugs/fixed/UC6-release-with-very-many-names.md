# UC6. A release with very many names holds up a worker and floods the log

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** A release that named one crane 60,000 times silenced a neighbour for 0.08 to 0.33 s. One refused release of a client with no rights wrote 88,000 `command` lines, and `lines_dropped`.

**Cause.** Each place in the list was a command to a worker and a line in the log.

**Fix.** Each distinct name is acted on once, and each place gets its outcome. Of the names that are refused or unknown, only the first 16 are logged. A limit on the list was rejected, since the released API promises any number.

**Cost.** The log no longer has every name of a large refused release. A repeated name no longer gets `in_progress`, also in a take.

**Test.** `a_release_acts_once_for_each_crane_and_its_other_names_do_not_fill_the_log`. The neighbour's silence was not measured again.
