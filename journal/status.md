# Status

The work is on correctness alone, and began at 2b92335. The last change of behaviour is f9645b3a. **Hawser is not ready for a port.**
Of 117 bugs, 67 are fixed, 23 are fixed in part and 27 are open. [The index](README.md#the-bugs) has each, and the README's [known issues](../README.md#known-issues) have all that is left.
[The bars of 0.2](bars-of-0.2.md) has the older figures of speed and scale.

## What to do first

1. **Wrong answers with a fix left to try** (issue 28).
   - N11: a hidden pause under 2 ms, in a session's first 25 heartbeats, or within 100 ms of the sender's. N16: a false claim that only one report exposes, which 2b92335 dropped. N1: a `valid_until` that is kept across a suspension. No fix was tried for these.
   - N17, which N11's fix brought in: a busy host or a moving queue can get a false `late`.
   - H1 and H2: a crane can obey an old console if its disk and those of all consoles that knew better are old or lost, or if another process has stood in for it.
   - O2: a two-way reply can reach another client if the state directory is lost without a boot. One fix was built and taken out, since it made every first start wait.
2. **What the fixes made worse.**
   - Port days miss 0.00097%, against 0.00070%, nearly all where a route gets longer. It came with the fixes of the clocks: see N11.
   - S14: one seed of the swarm stalls for 1 s, and passes at 2b92335. It is not diagnosed.
   - On cores that other programs share, an overloaded sender seemed to lose more commands than before. With cores of its own it lost none. `stalls-busy` is no better, and may be worse.
   - In three overloads, the latest loss reports come later than before, as after 269 ms against 149. P11 broke too, but 2b92335 also breaks it in paired runs (K1).
   - The fixes of X1, X4 and O8 each left a narrower fault, and so did D1's (S13).
3. **Overload and stalls** (issue 30). Commands still wait behind bulk in the sockets (O9), and losses are reported late at the start of an overload (D3). After a long stall, a thread with thousands of idle peers can stay overloaded (D10).
   Then D1, D2, D4, S3, S7 to S9, S13, O10 and O13. The swarm's checker still has excuses for S6 to S8.
4. **The 99.9% with a path cut** (issue 31) is not begun: K1 to K11, S10, S11.
5. **Security** (issue 29). What is left of X1, X2, X4, X5, X7, O5, O6 and O8 keeps several cells of the first table in `docs/security.md` from being true.
6. **The release** (issue 32). The version is still 0.1.0. The README's figures name older commits. The promises that were softened are not all restored. S12 is open.

## The last checks, at f9645b3a

[The record](promise-checks.md) has every run, the bad ones too.

| check | result |
| --- | --- |
| the stream check | No safety promise is broken. **P7 to P11, P14, P27, P32 and P34 are broken.** P26 and P31 hold now. A first run shared its cores by mistake, and broke more of the rates and times |
| the hand-over check | all 42 cases and five seeds hold; 30 cases were broken |
| `tests/faults/run` | all 21 cases hold; 15 of the first 18 were broken |
| the scripts that first showed the R and N bugs, X2, X3, X6, X7 and the A faults | all pass |
| the swarm, 6,000 seeds from 995,000,000 | no breach, and one stall (S14) |
| 2,800 port days, from 996,000,000 and 996,001,000 | no breach, and no day over 0.1%. The wire ratio is 3.05, as before |
| the fuzzers | 3 core-minutes for each of seven targets, with no failure, **but at d4bb0bb** |

## What has had too little review

- The fixes of S3 and S4 were not attacked, and F4's and F5's tests had no second reader. Many fixes were attacked by reading only, as their files say. So were the last follow-ups: 101ac8f4, 6ea4882c, c763fad6 and f9645b3a.
- Nobody has reviewed e94edd5d, or the `terms-` cases of `tests/faults`.
- The hand-over's model does not play the consoles' saved terms, and its large run was not repeated.
- Three small faults were only read, and have no test: a take while a relay bars the old controller needs another path (O7); `unmatched` stays after a refused stream is removed (O3); a library's `close` can race `add_peer` (R2).
- No mix of old and new builds was tried, and no real loss of power or suspension.

## Tests to watch

- Two scenarios pass by the luck of their seeds, so any change to the sender can tip them: `found/longer-route-with-jitter-seed-405040669.toml` (S3) and `reported/narrow-path-at-a-thread-that-batches-more.toml` (X1).
  Several narrow expected failures can start to pass in the same way. That is no fix.
- `many_peers` needs about one free core, and timed out once at a load of 100. It does so at 2b92335 too: see D10.
- Two tests of two-way UDP failed under `strace` on an overloaded machine: `each_of_many_clients…` and `the_clients_end_drops_a_reply…`. The cause of the second is not known.
- On a busy machine, the test of an idle connection on real processes cannot judge a rare false wake-up (F7). Ends with no claim about clocks are held to exact `late` reports only in virtual time (N17).
