# Status

The work on correctness began at 2b92335, and has ended with version 0.2.0. The checks below ran on 437369a4. One condition has changed since, for [a release before the first session](bugs/fixed/T14-unsaved-release-is-confirmed.md#a-release-before-the-first-session). **Hawser is not ready for a port.**
Of 170 bugs, 112 are fixed, 45 are fixed in part and 13 are open. [The index](README.md) has each, and the README's [known issues](../docs/limits.md) have what is left.

**The search has not ended.** [Fresh black-box tests](reviews/black-box-tests.md) found 34 bugs on the last day, several of which gave a crane to the wrong console in plain use. Every attack on their fixes found more.

## What is left to try

1. **Wrong answers and missing numbers.**
   - T15: an earlier `id` can undo a take, once two responders have shared a key and a directory. The name of the unit's file is untried.
   - T21: a command that waits for ARP at a gateway on another host can still be late or lost with no line, in four ways. Three have a known cause and no attempt.
   - T30 (numbers at an unclean end), T23 (a forgotten client's replies) and T12 (ports after a stop) each have an untried idea.
   - N17: the kernel's arrival times halve the false reports, but fail four tests of stalls, for a reason that is not known.
   - N11: 11 of 200 runs with pauses of both ends are still silently late, all with the fibre cut, and are not traced. H1, H2, N1, N16, O1 and O2 have proofs or failed attempts.
2. **What fixes have made worse.** Each is kept, since the old bug was worse.
   - S21 and S25: two slow resumptions that 2b92335 does not have. K13: repeated losses under a `budget`. K5 and S8: see their files.
   - T21: a host that is slow to answer ARP costs numbered losses. T12: a stop of a peer with thousands of two-way clients stalls its thread.
   - H2, T3, T9 and T15 ask more of the operator. The changelog has the steps.
   - Perhaps: near a stall of the machine, `slow-alone` missed more than at ceaafcab in four pairs of five. It is the same in virtual time, and was not traced.
3. **Overload and stalls.** They break their promises on real processes: see below, and [slow cores](runs/slow-cores.md). Also T29, T32, S7 to S9, S15, S23, O10, D10 and D12.
4. **The 99.9%.** K8 and K9 are the four reproductions that still fail. K1, K5, K10, K12, S10 and T25 are fixed in part.
5. **Security.** X1, X2, X4 and O8's snapshot each have one untried idea. X5, O5 and O6 have none.

## The last checks

[The record](runs/promise-checks.md) has every run, the bad ones too. The machine was never idle, and its cores change their speed by a factor of two.

| check | result |
| --- | --- |
| the stream check | **Safety holds. P7 to P10, P14, P26 and P32 to P34 are broken.** 21 of 35 cases hold, 10 are broken and 4 are spoiled. Stalls cost up to 46% of the video, and overloads up to 23% of the commands |
| the same, with a change that was then undone | Safety holds. 22 hold and 13 are broken, with worse figures in stalls and overloads |
| the hand-over check, at both | all cases hold |
| `tests/faults` | all 42 untimed cases hold. Of 15 timed ones 9 hold, 4 are broken and 2 are spoiled |
| the first list's reproductions | all pass, but for K8, K9, and one case of N11 whose set-up failed |
| 200 cranes in the lab | **failed:** about 85% missed, with no breach of safety. ceaafcab did the same on those cores |
| 2,000 fresh port days, at b9b5232e | 0.0006% missed, as 2b92335 does. The wire ratio is 3.09 against 3.05 |
| 26,000 fresh seeds of the swarm, from 3,100,000,000 | 9 fail, and none breaks safety: [the list](runs/swarm.md#the-last-run). The aim was 200,000 with none |
| the seven fuzzers | no failure, in only one core-minute each |

## What has had too little review

- D11, O11 to O13, the wider case of T32, the stall of T12, one miss of P10 and the README's five weakened promises have no expected failure.
- The look for urgent streams in a late turn (D3) and N11's report at once are shown only in virtual time. Nobody has played S21's fix on real processes.
- Many unit tests were never seen to fail without their rule. Their bugs' files say which.
- No real loss of power, suspension or systemd was tried. [Mixed builds](runs/mixed-builds.md) were tried only through relays.
- `path/mod.rs`, `handover/model.rs` and `hawser/tests/connections.rs` have over 600 lines.

## Tests to watch

- **Any change to the sender can tip these:** `busy-host`, `jitter-spells`, `a_swarm_passes`, `found/k10-*`, `found/k12-*`, `cranes_gain_nothing_by_calling_their_video_urgent` and several of `stalls.rs`.
- **These have timed out at a load of over 100, and the cause is not known:** `endpoints_hold_many_peers…`, `ping_ssh_modbus…` and GStreamer's `elements_share_a_connection…`, which failed 2 of 8 runs in a build that was not optimised.
  `dead_cranes_do_not_stop_a_neighbour_at_a_centre`, `many_peers` and `wide_repairs_do_not_stop_a_neighbour_at_a_centre` did so earlier.
- CI has not passed five times in a row on the final code.
