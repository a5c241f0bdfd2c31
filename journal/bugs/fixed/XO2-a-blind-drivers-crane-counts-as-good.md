# XO2. A blind driver's crane counts as good

Status: fixed

Found by the outside test of the operator's tools (a model), on real processes.

**How it showed.** The desk's player stopped reading, or its link dropped every picture, and all of the crane's seconds were `good`.

**Cause.** A port counted as working while it had an epoch and no ICMP error. Nothing asked whether a message was handed over, and a desk that said nothing counted as served.

**Fix.** A desk keeps [the account of its drive](../../decisions/one-account.md), and tells its host each second. The host rates the crane by that, and by the desk's silence. The host tells the desk what the crane has missed, so a desk whose commands are all lost there no longer shows 0%. A desk that does not hear its host is listed as `waiting`.

**Cost.** A note a second from each assigned desk, which keeps a direct driver's connection to its host awake. A desk's misses raise `HawserDeadlineMissed` at its host too, and the service level is lower.

**Test.** In virtual time, `under_random_faults_the_monitor_is_within_a_second_of_the_applications`. On real processes, `a_crane_is_not_good_while_its_drivers_player_reads_nothing` and `a_desk_has_the_misses_of_its_commands_at_the_crane`.
