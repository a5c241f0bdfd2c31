# X4. A console that is not in control uses half of the crane's hop

Status: fixed in part

**How it showed.** With only its token, a standby sent 5% of the rate and asked for recoding. That took 50.5% of the crane's hop. A console that had released the crane took 90% (A12),
and so did the first console after the crane's restart.

**Cause.** The relay's limit counted only forwarded records. And a hop report could not say that nobody is in control: it named the last controller, or console 0.

**Fix.** A relay recodes nothing from a console that is not in control, and gives up the repairs that it had scheduled for one. A crane's hop report has a new flag, *no controller*, and goes out at the next tick after each change.
A Control packet may go one MTU beyond the sixteenth, and an Initiation two, so that a console's old messages do not delay its new session.

**Tests.** `consoles::share_of_the_hop::` in `hawser-sim/tests/adversity`, and `a_console_that_loses_control_loses_the_repairs_that_it_had_earned`.

**The first cases** are two of those tests. They now use 5.1% and 6.3%, with the hop's own records.

**Cost.** One new flag on the wire. An older relay ignores it, and then takes console 0 for the controller of a released crane. A take after a release needs 51 ms on a clean fibre, as before.

**What failed.** With no room for Control packets, a controller that sends 2,000 messages a second needed 20 ms more to get a restarted crane back.

Source files are under `crates/hawser-proto/src/`.

## The attack

A separate review played a restart, a boot, a take, a take after a release, and a take during an inquiry, on one path of 128 kbit/s to 45 Mbit/s, with six seeds each.
From 250 kbit/s, restarts took under 500 ms and takes under 300 ms. At 128 kbit/s both can take over a second, with and without the limit on the first console.

**Found.** At 250 kbit/s, four of six takes during an inquiry failed with no answer. The waiting console's Initiations had filled its sixteenth to two MTUs, and its confirmation was allowed only one.
Now the first four Control packets after each Response may go to three. They still count against the sixteenth. `a_console_that_has_waited_for_its_crane_can_take_it_over_a_thin_path` failed first, and those takes now need 129 to 181 ms.

**By reading only.** An old report that arrives late limits the controller until the crane's next Control packet. If the crane's hop is cut towards the relay during a take, the new controller has a sixteenth of that path until it heals.
The Statuses that a standby provokes have a sixteenth of their own. A path with no relay has no limit, and the table of `docs/security.md` now says so. A take that waits for a slow disk was not played on a thin path.

## A one-way cut during a take

The crane's fibre is cut towards the relay, a console takes the crane over the radios, and then the radios fail towards the crane. Of 1,000 commands of 1,200 bytes in a second, 759 missed,
and 772 when the first console took the crane after a release. A relay that does not hear the crane cannot tell the controller from a standby. If it lifted the limit then, any standby could fill that hop.

**The fix** is a *proof of control*. The crane and its relay share the key of the crane's token. The crane makes a MAC with it, of its `instance`, the console, and how often its controller has changed.
It sends that to the controller over the other paths, and the controller puts it into its hop reports. The crane's own reports have that count too, so a relay refuses an old proof.

**Tests.** `a_console_that_takes_the_crane_during_a_one_way_cut_has_the_whole_of_that_path` misses none now. `a_proof_of_control_holds_only_for_its_console_and_process_and_until_the_next_change` has the false proofs.

**Cost.** Three bytes in the hop reports of a crane that has had a change of controller. While a path has worked only towards the crane since the session began, 20 bytes in its control packets and 19 in the controller's hop reports there.
The limit lasts for 100 ms and a round trip. During such a cut, a relay does not learn of a release, as before. Nor does a proof hold if the crane's token has changed since the cut.

## Still open

**At 128 kbit/s,** with six seeds, restarts took 479 to 1,381 ms and takes 575 to 1,282 ms. The test is `a_take_and_a_restart_need_at_most_500_ms_at_128_kbit`.

The sixteenth is not the main cause. A capture shows both ends filling the whole path with control packets, one in 9 ms: the extra marks after each message (S9). The relay then drops Initiations, and the first commands find no room.
An end also spends 40% of its own budget for requests on Initials, since it takes a relay that it seldom asks for silent. Four changes were tried, on 16 seeds. None passed, and none was kept.

| change | restarts over 500 ms, and the worst | takes |
| --- | --- | --- |
| none | 15; 1,221 ms | 16; 1,225 ms |
| (a) no extra marks under 200 kbit/s | 4; 649 ms | 6; 788 ms |
| (b) a relay queues a handshake's packets as long as control packets | 15; 1,110 ms | 15; 1,552 ms |
| (c) four times the limit on silence, if the last report was answered | 16; 1,212 ms | 16; 1,337 ms |
| a and c | 2; 681 ms | 3; 620 ms |
| a, b and c | 4; 600 ms | 5; 533 ms |
| those, and three times the budget for requests in the first 500 ms | 1; 571 ms | 4; 550 ms |

With (a), the control packets of each tick still take 45% of the path. What is left to try is a longer tick on such a path.

## The attack on the proof of control

A separate review found no fault. By reading: a proof names its console, the crane's process and the count of changes, under a key that no console has. A crane ends the session whenever it has no controller, so it makes no proof for a console that has released it.
An old controller's proof counts only until the relay hears of a later change. The unit test in `hop/attachment.rs` fails without the check of the MAC, and without that of the count. The test of the one-way cut asserts the same as before.

**A mix of builds.** 05bc39f0 and this build were played as crane, consoles and relays, in all eight combinations, and both ways on direct paths. Each run had two paths, 200 commands a second, a take, and a restart of the crane and of a console.
Those with relays also had a take during a one-way cut. Every take was confirmed, the streams flowed after each step, and no command came from the wrong console. The load was under a standby's share, so the runs do not show which limit applied.

[The README](../../../README.md#known-issues) lists it.
