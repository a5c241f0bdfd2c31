# Status

The work is on correctness alone, and began at 2b92335. The last change of behaviour is the fix of S20. **Hawser is not ready for a port.**
Of 130 bugs, 85 are fixed, 35 are fixed in part and 10 are open. [The index](README.md#the-bugs) has each, and the README's [known issues](../README.md#known-issues) have all that is left.
[The bars of 0.2](bars-of-0.2.md) has the older figures of speed and scale.

**The overloads and stalls that seemed worse at e49cb26a were mostly the host.** This machine's cores change their speed by a factor of two within minutes, so one pair of runs on different cores shows nothing.
The traces did show real faults that made a slow core costly. They are mended in D2, D3 and O9. Compare builds in turns on the same cores, and note the centre's share of its core.

## What is left to try

1. **Wrong answers** (issue 28).
   - N11: a sender's pause in the 60 ms after a report. Its fix sends more packets, and `busy-host` and `jitter-spells` then fail. They fail on about half of other seeds without it too, and nobody knows why. Find that first.
   - N17: kernel arrival times on an overloaded host are untried.
   - H1, H2, N1, N16, O1 and O2: two readers see no fix left. Their files have the proofs and the attempts.
2. **What fixes have made worse.** Each is kept, since the old bug was worse.
   - K13, from K2: under a `budget`, a brief loss costs about 4% for 10 s. One attempt failed; its file has the next.
   - K5: transfers that do not fit beside two copies of the video lose more, on lossy paths.
   - S8: with the fibre cut and a radio that dips each second, 7% more video and a third more commands miss. `k9-network-901043` and S7's open file are worse too.
   - H2: a crane that boots beside a console with no saved term waits for a `take`. That includes a joint upgrade from 2b92335.
3. **Overload and stalls** (issue 30). S15 (a slow start for low priority), S7, S8, S9, S19, O10's long round trips, S13, D10's crowded threads, D12, O9 and D1.
4. **The 99.9%** (issue 31). S10 has a lead in its file. K8 and K9 had one attempt, and are the four files of `known/run` that fail. K10 and K1 have none left.
5. **Security** (issue 29). X1, X2, X4 and O8's snapshot each have one idea left. X5, O5 and O6 have none. Several cells of the first table in `docs/security.md` are not wholly true.
6. **The release** (issue 32). The version is still 0.1.0. The README's figures name older commits. The softened promises are not all restored; strict priority cannot be (K4).
   The 200,000 seeds, the 2,000 port days, 200 cranes in the lab, the fuzzers and five runs of CI are still to do on the final code.

## The last checks

[The record](promise-checks.md) has every run, the bad ones too.

| check | result |
| --- | --- |
| the stream check, at d2bd95a2 | Safety holds, and so do all `stalls-` cases. 30 of 35 cases hold. **P8, P9, P14 and P32 are broken.** Timing was spoiled in 23 |
| the same, with the first fix of S20, partly beside CI | Safety holds. 27 hold, and one is spoiled. The same four promises are broken; the latest report took 148 ms |
| the hand-over check, at both and on the final code | all cases hold |
| the 15 timed cases of `tests/faults`, at d2bd95a2 | 9 hold. Two overloads lost 0.7 and 0.9% of an urgent stream. The two with idle peers (D10) and two narrow ones break too |
| its ten new cases | eight held. Two found S20, and hold now |
| 200 cranes in the lab | not run since fdb36bb2 |

**The swarm is not better overall.** On the same 26,000 seeds, 05bc39f0 fails 11 and 1522a3a4 fails 14. Of 44,000 others from 1,500,000,000, 674e06e6 fails 29; 05bc39f0 fails 18 of those 29 too.
None breaks safety. Of the 29, five have a stall, five a late report, one a slow resumption and one a false alarm. Most others miss a little more after healing. Nobody has traced them.
Several sets of 600 to 1,000 port days missed as little as 05bc39f0 (0.0005 to 0.0006%), each on one author's build. Six of the seven fuzzers ran for four core-minutes each, before the last fixes.

## What has had too little review

- The landed part of N11, and the last fix of N1, were only read. Nobody has attacked the second fix of S20, and the stream check ran before it.
- The rule for a refused take in `tests/faults/takes.py` follows the documents, but is a little looser than they are: see the record.
- Many new unit tests were never seen to fail without their rule. Their bugs' files say which.
- D11, O11 to O13, and the costs of S8 and O9 above have no expected failure. Nor have some findings in the files of D2, D10, N1 and S17.
- The simulator's ends never move their own ports. S20 hid there.
- No real loss of power or suspension was tried. Builds were mixed only with 05bc39f0.
- `senders.rs`, `receivers.rs`, `path/mod.rs` and `handover/model.rs` have passed 600 lines.

## Tests to watch

- **Any change to the sender can tip these:** `busy-host`, `jitter-spells`, seed 294 of `a_swarm_passes` (S7), `found/k10-*`, `found/k12-*` and `stalls_do_not_pause_more_and_more_at_a_sender_that_is_just_full`.
  The causes of the four lucky tests of N17, X1 and O10 are mended.
- `dead_cranes_do_not_stop_a_neighbour_at_a_centre` failed once, at a load of over 120, when the centre ran for 7% of the time. Its case then passed 22 times, also beside 20 busy programs on two cores. The cause is not known.
- `many_peers` (D10), `wide_repairs_do_not_stop_a_neighbour_at_a_centre` (D12) and `endpoints_hold_many_peers…` failed at such a load before. They did not fail since, and are not known to be cured.
- On a busy machine, the test of an idle connection on real processes cannot judge a rare false wake-up (F7). Ends with no claim about clocks are held to exact `late` reports only in virtual time (N17).
