# A second reading of the changed tests, and of the work on users' files

This covers the changes from a4f87b33 to 34ba7506. It was mostly done by reading, with short runs on a machine that had a load of 60 to 170. No timed case was run.

## Are the tests as strict?

### Eight seeds: stricter on the whole, but not for every figure

No limit, workload or own seed has changed in `folders.rs`, `stalls.rs`, `overload.rs`, `idle_peers.rs`, `world.rs` or `adversity`. Safety is demanded in every run, and cannot get a ceiling.

Three regressions were planted in the scheduler. The first two aim at files whose ceilings are far below their old limit of 99.9%.

| planted | file | own seed | mean of eight | ceiling | old rule | new rule |
| --- | --- | --- | --- | --- | --- | --- |
| no pacing on a short queue | `S7-video-is-paced…` | 65.7% | 57.7% | 88% | fails | fails |
| a path never passes its probation | `k13-longer-loss…` | 94.7% | 96.2% | 99.49% | fails | fails |
| cheap repairs of 0.3, not 0.485 | `k10-fades-of-20-ms`, and three more | 99.908% | 99.905% | 99.87% | passes | passes |

It is weaker in three ways. The first two are the price of tests that survive a shift of the random numbers, and were left.

- A share may miss three times as much on the own seed, if the mean holds.
- 21 files and several Rust tests that passed now have a ceiling. A regression that stays within it passes: `S7-video-is-paced…` could go from 95% to 88%.
  `light-streams-beside-a-high-priority` may deliver nothing on five seeds of eight. Only `scripts/compare-scenarios` shows that, and CI does not run it.
- With under eight seeds there is no mean. So `HAWSER_SEEDS=1` allows three times the misses, and is not the old test. The manual now says so.

### The one rig: the same cases, with two gaps that are now closed

The Python cases were compared with the old ones as syntax trees, and the Rust cases, limits, script and judges as text in one format.
No case is missing. Seeds, limits and workloads differ only as [the decision](../decisions/one-rig.md) lists. The proxies and the planted lies were not compared.

- **Eight fixed sequences could not break in CI,** since their one rule was timed. Among them were a standby that wrongly gets an idle crane, and a late packet in the tunnel.
  They now count unless the rig was held up.
- **A frame's version, id and length** were no longer checked. They are again.

CI always counts bytes, order, each number once, epochs, silent lateness and crashes. These safety rules still need `--timed`:

- In a `traffic/` case with restarts, other than `every-fault-`: that each send gets a number, and that an epoch ends only at a restart.
  The first also holds for `overload-restart` and `overload-hand-over`.
- The right console in `takeovers-`.
- With proxies over 50 ms late: progress, a number for each send, and the reason for a takeover. That was so in 34 of 50 cases on the busy machine.

A case needs only 100 deliveries in all, so it holds although one of its streams delivered nothing.
Starved runs had sends with no number that were not counted: 46,499 in `storm` and 434 in `stalls-in-a-cut`. Whether the judge or the program is at fault was not traced.

### Single tests

`a_blocked_output_holds_nobody_up…` had become weaker. It waited for its last line with no tight limit, which hid that losses now held up `link_down`.
That line must now leave within 50 ms. The test of the alert `HawserOverloaded` had got two more minutes, and has its old times again.
The changes in the tests of `fleet`, `setup` and the configuration follow changes of behaviour, and lose nothing.

### The one turn: as strict

The relay's overload tests keep their costs, loads and limits, and now run the service's own turn. The swarm excuses only late reports on a seed with threads;
a missing report is another offence. `the_same_swarm_passes_before_its_paths_are_made_tight` plays each such seed of the 600 with no threads and all demands.
`hawser sim --swarm` does not, so there up to a tenth of the seeds demand less than before.

## Users' files, fleets, the log and the alerts

Each fault has a test that fails without its fix. All but the second also showed with the real program or `promtool`.

| what a user does | what happened | now |
| --- | --- | --- |
| Runs 250 unframed streams that each lose a message every 0.8 s | `lost` lines waited up to 9.7 s, and a kill left 124 losses in no line | 1 ms, and none. In a flood they still wait: [D14](../bugs/fixed/D14-reports-wait-in-a-flood.md) |
| Has a long flood of losses | The streams' lines waited long after it | They leave within a second |
| Renames a stream of an old fleet, with a new step or base | Crane 2's port became crane 1's, in silence | A warning |
| Changes a step while the centres' files are missing or damaged | The ports moved in silence | A warning |
| Gives the old example's video `port_step = 2` | Nothing was said of the crane, where its RTCP goes to the port of the commands | A warning. A refusal would keep a fleet from mending its centres first |
| Has two short stalls, three minutes apart | `HawserOverloaded` fired | It does not |

`hawser fleet` knows only its last run. It does not warn if a stream is removed in one run and its ports are given away in the next, or if the base of a step of 1 moves while the centres' files are missing.

These held: a fleet of a4f87b33 is rewritten with no change, also after a checkout with CRLF. Thirteen crane lists, seven addresses and seven values were read rightly or refused.
UTF-16 with a mark is read, and three other encodings are refused with their cause. Six commands ended as usual on a closed pipe.
One message misses its cause: a Ctrl-Z at a file's end gives "key with no value".

Eight of the new tests were run against a4f87b33, and all fail there. Two fail on the fault itself: the stream with no step, and the closed pipe.
The other six stop earlier, on a key or a spelling that the old program does not know, so that run says little about them.
