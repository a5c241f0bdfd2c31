# The tests that changed after a2035389

A separate review (a model that wrote none of the changes) asked of each: was the old test wrong, and is the new one as strict?

## Changed tests

| test | was the old one wrong? | as strict? |
| --- | --- | --- |
| `new_keys_for_a_crane_touch_only_…`, `a_revocation_touches_no_other_…` | No, they matched the manual. [RS1's fix](../bugs/fixed/RS1-older-copy-lets-a-stolen-crane-back.md) changes that on purpose, and cannot do otherwise | Yes. The list is exact, and the further host's file may differ only in its run |
| RS1's two expected failures | The bug is fixed | Yes: the same assertion and seeds |
| O2's `…uses_none_of_its_old_ports` | Yes. It judged ports alone, at a server on loopback, which sees addresses too | Yes: the same lives and clients. It repeats each request, so it cannot show what the fix costs new clients |
| Z41's `…where_no_address_is_spare` | It became so. After O2's fix a first start lacks ports for another reason, with the same words | Yes: the same load and limit |
| A6's `a_sender_that_is_told_of_its_epochs_in_turn_…` | It is unchanged, and now stands for switchboards only | `rings/replaced.rs` replaces nothing. It allows 5 s, so only virtual time holds A6 to its 500 ms |
| `signal` in `support/fixture.rs` | Yes. A pause began later than its tests assumed | Yes. The kernel reports a stop once every thread has stopped, as the two deleted loops demanded |
| LD5's expected failure | It spoiled spare files, which are gone | Yes. No file can be made at all |
| `of_two_hosts_that_obey_two_consoles_…` | Yes. It made its second host by the bug VK3 | Yes: the same assertions |
| LD4's expected failure | The bug is fixed | Stricter: it cuts at each moment of the take |
| `a_release_fails_if_a_standby_has_taken_over_…` | Yes. It demanded a refusal where the console cannot know that its release did nothing (UA4) | Yes. It demands `NoAnswer`, and the crane's whole history |
| `accounts/`, `random_pauses.rs`, `real_sites.rs`, `from_python.rs` | Code has only moved | Yes |

## Deleted scripts

Each but UA4's was played once with its fix, and held. So did VH9's `--path`, and the former case of VI3's script.

| script | its successor |
| --- | --- |
| VJ3 | Allows no needless name in place of five, in virtual time |
| VK2 | The same history, with a NAT entry of 1 s |
| VK3 | The same, and also with a stranger's lock |
| VH5 | The same, and also demands three refusals |
| VI3 | Demands the exact numbers. The script now plays what is left |
| TA12 | Two exact unit tests, in place of real desks |
| VK1, UA4 | The same histories, in virtual time |
| VH3 | Plays both orders. **Weaker** in that it tries again if the later command is refused, and uses only the local listener |
| VH9 | **Lacked `--path`.** It has that now |
| TB4 | **Weaker.** The script demanded a request for each of three players in turn. The test adds players until one draws a request |

## The outside checker of desks

Its author corrected four rules after the first runs. Two kept records were judged again, with the last two corrections narrowed or taken out.

| correction | verdict |
| --- | --- |
| P132 compares the error's text | Right. It still demands exactly one line for each command, with the answer's own words |
| A first start counts as a boot | Right: `handover.md` says so |
| A clean end is excused if the desk goes, or the next epoch continues the numbers | Right, but too wide: any fault of the desk counts, and so does a next epoch of too few losses. Narrowed, it found nothing more |
| A host's reload of a command stream may end control | **The manual does not bear it out.** `desks.md` says "adds or removes", and the load only changes a stream's keys. Without the excuse, 1 of 36 assignments in one record ends by itself. The desk becomes a watcher, so nobody drives wrongly. `accounts/desks.rs` has the same excuse |

## Tests that can fail by chance

Twenty-five tests on real processes, nearly all new, were run 15 times, 60 at once on four busy cores.

| test | finding |
| --- | --- |
| `a_spare_starts_with_another_hosts_file_…` | **Failed 12 times.** The test is right, and is unchanged: an endpoint logs `ready` before it saves its run, so a kill just then lets an older file start |
| four of `api/forwarding.rs` | **Failed 7 to 11 times.** The rig's `Terminal::start` was wrong: it allowed no `too_old` for a release with no date, which `api.md` promises after a stall. It now repeats that release, as it does an assignment |
| `a_crane_gets_the_last_commands_…_of_a_desk_that_stops` | It compared nothing after a slow stop, and passed if both ends were equally short. One of ten stops must now also end cleanly at 40 |
| `ten_sites_get_their_rates_and_mtus` | Not among those runs. It demands rates within 10% in real time, so other load on CI's machine can fail it |
| `rings/replaced.rs` | Passed. A stall of 5 s would fail it |

Sixteen, most of them newer, were then run 8 to 17 times, about 75 at once on those cores. None got `too_old` in that release any more. These failed:

| test | times | finding |
| --- | --- | --- |
| `a_saved_release_undoes_no_later_take_…` | 1 of 8 | Its second hop found the port in use. It now waits for it |
| `a_path_that_the_peer_calls_metered_rests_…` | 1 of 8 | It waited in vain for 200 messages with nothing on the metered path. Not mended |
| `with_feedback_an_application_hears_…` | 1 of 8 | It waited in vain for two equal targets that survive a cut. Not mended |
| `a_crane_gets_numbers_…_while_it_restarted` | 1 of 17 | The host never had all ten. Probably the desk had lost control before the test wrote them. Not mended |
| three of `api/forwarding.rs` | 5 of 51 | `curl` lost its connection in an assignment, in the busiest round only. Not traced |
