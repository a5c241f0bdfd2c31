# The other first fixes of 0.4.0, and their replaced tests

Checked by a model that had written none of them. It wrote the fix of FD8, which has had no second reader.

## On the real programs

The outside scripts of the first fixes all held: 21 of 21, on a debug build of "Name what can get no check, and state the clock's guarantee".

| what | result |
| --- | --- |
| 23 mixes of assignments, cuts, reloads and restarts under a desk's commands | In 19 each command had one number at a crane, and every epoch began with the link's state. Two gave [UA7](../bugs/fixed/UA7-a-host-stops-while-its-desk-is-cut.md), and one [LD9](../bugs/fixed/LD9-a-desks-reload-logs-no-end.md). A killed desk leaves no count to compare. |
| A sound stream at a gateway, beside other traffic | [FD8](../bugs/fixed/FD8-other-drops-make-a-sound-stream-late.md) and [FD9](../bugs/fixed/FD9-one-stray-packet-ends-received.md). |
| The cost of that evidence, at 2,000 messages a second | 42.2 to 42.8 µs of the receiver for each message, against 39.1 to 41.1 in 0.3.0. Three alternate runs on a busy machine, which include the other fixes. |
| I22: fades of 1.2 to 7 s, in eight settings | The crane stayed in all, also in one in which 0.3.0 gave it away. A real takeover took as long as before, but 0.2 s longer with a keep-alive of 5 s. |
| CL6: a stop, a crash or a restart of the sender, and a hidden pause | Nothing was silently late in five cases. With no pause, a reader that is 0.45 s behind gets its last messages named, and one that is 20 ms behind does not. |
| The status and the service level, in 13 cases of drains, crashes and dead desks | A crane was never `good` while an assigned desk got nothing. [US9](../bugs/fixed/US9-a-dead-hosts-desk-keeps-a-crane-unavailable.md) was the reverse. |
| Desks under random faults: 114,362 sends, 84 faults, 98 assignments | No flag. |
| The small port under random faults: 469,341 sends, 183 faults and commands | No flag of safety. The sender's outcomes were flagged, since the checker knew no `passed_on`. With that, and with named messages counted as lost, they are exact. The rig's cuts are firewall rules, so a quarter of the confirmed messages were `passed_on` (FD9). |

UP1 was only run in its own test.

## The replaced tests

"On 0.3.0" means the new test on the product code of d1d6d5e9.

| test | verdict |
| --- | --- |
| The comparison with the record | About as strict in the mean. The quick files pass on 0.3.0; the others were not run. In `k12-path-drops-in-bursts`, more loss on the radio that gave 23% more misses failed it. Half as much passed, where the old ceiling would just have failed. **Looser,** as [its decision](../decisions/comparison.md) says: one disastrous run of an open bug, and the size of a break of a file's own limit of zero. Safety is still asserted in each run. |
| `stalls/` | As strict. Each share gives the old number of cranes, and each limit is the old one. A measured core would hide a costlier protocol, but one test allows that only 5%. On 0.3.0, 16 of the 72 were run, with that one, and pass. |
| `overload.rs`, `overload_bars.rs`, `adversity/overload.rs`, `idle_peers.rs` | As strict or stricter. Read, and not run. |
| UP2's test of the budget | It allows 5% more symbols, which is the debt of the design, and the old one did not run. It passes on 0.3.0, three times of three. It fails with a budget of 1.9 for 1.5, and with none. |
| `each_player_that_joins_the_gateways_group_has_the_camera_asked` | Stricter, and it passes on 0.3.0. |
| `restarted` and `fading` in `service-level.test.yml` | Still exact, and now the true share. Read only. |
| `a_change_of_desks_raises_no_alert`, and the helper `status` | Stricter, and unchanged in what is asserted. Read only. |
| `a_change_of_desks_is_no_miss_at_the_crane_or_at_the_desk` | **Looser** by one numbered loss, which is a real one. The messages that are only named must still not count. |
| The tests of `Recoder::eager` | The same assertions, and a new test holds the running sums to the plain result. Read only. |
| `api/assignments.rs`, and the judges of desks in `tests/system` | They follow a promise that has changed: a drive outlasts its host. Within that they are as strict. Read only. |

## The new packet path

Runs of messages, sorted batches, a relay's flows and running sums, the sender's runs and the AEGIS kernel were read for wrong answers, panics and unsoundness. Nothing was found.
Of 2,000 fresh seeds of the swarm, seven failed, and seven on 0.3.0. Six were the same, and none broke safety. The port's checker has not run on it.
