# ZD3. A standby fails the release of a deaf desk

Status: fixed

Found by the outside test of the fixes of commands (a model), on real processes.

**How it showed.** The crane's host confirmed a deaf driver's release, but the standby answered `unconfirmed`. So `hawser desk release` always failed.

**Cause.** A host could not tell a desk that had not had the release from one that held back its word.

**Fix.** The desk says that it holds its word back. If it has not had the release after 2 s, the answer is `not_connected`, as for a desk that is cut off. The command accepts that from a host which lists a crane, if the host of that crane has confirmed.

**Cost.** One field in the notes.

**What remains.** A deaf desk with no crane gets `not_connected` from every host. To confirm that, each release of an idle desk would have to ask all cranes.

**Tests.** `a_desk_that_hears_nothing_is_released_on_the_word_of_its_crane`, and `the_command_releases_a_driver_that_hears_nothing` on real processes.
