# The tests that changed with compare-and-set and one outcome

A second reader (a model), who wrote none of them, compared each changed test and judge of ecf498b2 with bffc3c7e. It built and ran nothing.

## Looser

| test | change | how it is looser | remedy |
| --- | --- | --- | --- |
| the model's search in CI | Takes and a crane's releases were faults, and are now commands | `[1, 1, 1]` had an assignment, a take and a stall, and `[0, 2, 1]` two takes and a stall. Both now need `[2, 0, 1]`, which only the ignored test has. All else has grown | search `[2, 0, 1]` with one desk, or let a take count as a fault too |
| the model's judge | It sees pairs of desk and crane, and no grants | Four checks are gone: an ended grant returns, a grant commits twice, a host joins a desk that is not the driver, and a crane obeys a desk that its record lacks. An old grant that returns while its desk may drive is not seen | keep them beside the judge, in `World::look` and at the commit |
| `a_driver_hears_that_its_crane_is_released_although_…` | The host is no longer cut from the crane | The crane's own word can now end the drive, which the story had ruled out | cut that wire again |
| `a_direct_drive_that_has_succeeded_begins_…` | Reversed: the answer is in doubt, and the desk never drives | The product promises less here, by [design](../decisions/compare-and-set.md). The old test was not wrong | count it as a cost |
| the desks' system judges | An assignment that is `unavailable` may hold for ever | It counted as no effect. The manual agrees, but nothing bounds how often it comes, and a full API answers the same | accept it only if a fault or a stall overlaps the command |
| `Terminal::outcome` | It also retries on `unavailable` | A host that answers that to each first try passes. It retried `unconfirmed` already | retry it only after a measured standstill |
| `relay_overload/few.rs`, for YC3's script | New. The best connection needs 0.95 of its video; a draft had 0.99 | Its sibling demands one connection with no miss at all, and the promise is to keep some whole. Its rule for commands is as strict, and it is stricter than the script | add `whole(VIDEO) > 0` as an expected failure of ST4, and keep the script for that |
| `a_take_or_a_cranes_release_that_is_delayed_…`, for XD5's script | New | Any error passes, so also one of a spare that has yet to hear the crane, or of a date that has run out | wait until the spare lists the crane as taken, and demand the refusal's name |
| `Bench::shows` | Standstills excuse lost buffers | It divides their sum, so five of 80 ms excuse a buffer that none could cost. With none it is as before | count each by itself |
| `long_random_stories_hold` | At most 400 steps, for 600, and four open commands | The stories are shorter, and takes now count towards the least number done. They have more kinds of command and fault | 600 steps, and a least number for desks' commands |
| the outside script of XD18, as ported | Its rig dates each assignment | Its trigger, no date, is gone, so it repeats its control. `preconditions.rs` has the real check | do not cite it as holding |
| the outside stress scripts, as ported | Only a controller frame that differs shows a move | "After a take" is no longer judged for a take that leaves the same console named. Such a take ends no drive, so that is right. The same change removes an excuse elsewhere | none |

## The model's allowances

Each of the four is as strict as the old judge, or stricter. That excused all of a failed or overlapping command, and 100 ms of any date.
But [the list](../decisions/one-order-judges-control.md#what-it-allows) says that it is whole, and lacks three:

- A failed assignment may leave its desk watching the new crane (`Part::Leave`), although the list says that it begins nothing. So this judge cannot find JM3.
- A host's reload may cost a desk its crane, and a desk's reload may leave it a watcher's place (`Reconnects`, `Drops`).
- After any fault, take or crane's release, a gap in a drive through a host is not judged until the story rests. The old judge never judged those.

## As strict, or stricter

| test | change | verdict |
| --- | --- | --- |
| P24 | Only the rig's stalls excuse a late end | Stricter |
| the excuse of `deadline_missed` | It is bounded by the standstills | Stricter, although a child's wait for a core now counts as one |
| `Bench::play` | It builds anew after a lost first message | As strict for the tests' bodies |
| `api/delays.rs`, and the API's other tests | Takes and assignments have dates | As strict. A drain keeps the reload's test true. The frozen host's pause is 0.4 s, for 2.1, so that the date is still good, and its excuse is gone |
| `openapi.rs`, `refusals.rs`, the wire's tests, `releases.rs` | New fields and answers | As strict |
| the tests of `date.rs`, `last_place.rs` and the switchboard | Deleted with their code | As strict: `arrival.rs`, `tail/tests.rs`, the model's `refusals.rs` and its judge have what still applies |
| the model's other stories | Ported | As strict. That of a watchers' client is stricter |
| the outside rigs of control, orders and drives | They add dates, and count 428 as no effect | No script of a single find has changed, so each verdict is kept, but for the two rows above |
| `scripts/test`, `.ci`, the cases' cores | Order and weights | As strict: each step still runs, and its failure counts |
| 18 scripts of open bugs | Removed | Each has a test. Those of XC4, XC5, XS4, ZD8, ZL9, ZL10 and YC3 use no real processes. XC5's checks only the cause, and no message's time. XF13's player is in none |
| the scenarios' recorded figures | None has changed | |

## What a stall could fail

None of these was seen to fail. The likeliest is first.

| test | how | remedy |
| --- | --- | --- |
| P24 | A node starves while the rig runs. `restarts` has [failed on this limit](../runs/chance-failures.md) before | on a starved rig, judge the excess as a time |
| each single take through `Port::ask` | 2 s pass between its list and its request | date it anew if so long has really passed |
| `desks-orders-` | A stall spoils the lead in `Terminal.date`, and the next list misses its 50 ms. The judge does not know that the take is dated early | keep the greatest lead of a boot |
| `…gets_a_keyframe_from_a_slow_crane` | Its pause of 1.2 s leaves 0.3 s for the commit, in each of about ten tries | none yet |
| P24's planted lie | The crane returns a second late, so the lie falls in the blackout | leave it out then |
| the tests that excuse `deadline_missed` | Many stalls of under 80 ms cost more than one long one excuses | count the short ones once a long one has come |

## Since then

CI searches `[2, 0, 1]` with one desk, the story of the released crane has its cut again, and the random stories have up to 600 steps. All three hold.

Four more of the looser ones have been changed. No second reader has seen these changes, or those of the next table.

| test | now |
| --- | --- |
| `Terminal::outcome` | It retries `unavailable` only after a measured standstill |
| the desks' system judges | `doubt-has-a-cause`: `unavailable` needs a fault in the 10 s before, or a stall of the rig. That binds only the cases with no faults, since the others always have one so near. `desks-orders-` lacks the rule, and no planted lie tests it |
| XD5's test | The spare first lists the crane as taken. With a date that is still good, the take must be `overtaken` and the release `too_old` |
| `Bench::shows` | Each standstill counts by itself |

| what a stall could fail | now |
| --- | --- |
| P24 | Its bound stays, and also counts the measured waits of the epoch's own two ends for a core. It is looser by just those. `self-test` holds that from both sides, and another crane's wait excuses nothing |
| P24's planted lie | The restart is put at its planned time, and both records that are compared have the same stall |
| `Port::ask` | It dates anew after `too_old`, if 1.9 s have passed since its own list |
| `desks-orders-` | It keeps the greatest lead that the last list allows |
| the slow crane's keyframe, and the excuse of `deadline_missed` | Unchanged. They need lasting delays, and the remedies would loosen them |

## The tests that changed to outlast a stall

A second reader (a model), who wrote none of them, read these changes from ecf498b2 to b5fb486b.

| test | verdict |
| --- | --- |
| nine of `tunnel::control` | As strict for safety: any byte at the server fails, and the client may get only probes. After any loss at the crane, they no longer show that the server is reset unasked |
| `no_client_gets_a_cookie…` | As strict. It checks no time |
| `of_two_takes_if_free…` | As strict. The release only ends a round |
| `Bench::play` | As strict for the tests' bodies. A first message that is lost only now and then, after a whole deadline, passes with no measured standstill |
| three of `lab::verdict` | As strict with no standstill. Each one excuses at least 11% of all that is sent, even if it came before the traffic. So after a few, one clean miss and the lab's own verdict are enough |
| `ends_whose_monotonic_clocks…` | **Looser.** It repeats the run after an overload alarm, and measures no cause for it. One that the clocks raise in only some runs passes |
| `a_desk_that_comes_from_another_crane…` | As strict with no standstill. **Looser** than it need be with one: a wait for the disk at the start excuses 290 late pictures at the end. It should count only what follows the last assignment |
| `a_release_beats_an_earlier_assignment…` | As strict with no standstill. **Looser** with one: 80 ms excuse the refusal of a dated release that is well under 2 s old, while the desk may drive. The manual names no such refusal, so this may hide a fault of the product |
