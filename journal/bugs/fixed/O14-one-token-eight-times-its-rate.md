# O14. One token gives eight times its rate at a relay

Status: fixed

**How it showed.** It was known, and `docs/security.md` had been softened for it. A token for 45 Mbit/s, used on all eight paths, had 309 Mbit/s forwarded. With costly repairs it took 144% of a thread, where its work budget is 18%.

**Cause.** A token does not name a path, and the relay kept its limits for each attachment.

**Fix.** The rate and the work budget belong to the token (`relay/tokens.rs`), and all its attachments at a relay share them.

**Tests.** `one_token_has_its_rate_once_on_all_its_paths_together`. `no_attack_takes_more_than_its_share_of_a_relays_thread_or_holds_it_for_long` allowed the budget once for each path, and now allows it once: that attack takes 18.1%.

**Cost.** Paths that use one token at one relay now share its rate, so such a token needs the sum of their rates. Tokens with the same claims count as one, also under two secrets. Each record costs one more look-up in a table, which was not measured.

Source files are under `crates/hawser-proto/src/`.

## The attack

A separate review found that `hawser init`, `hawser fleet` and the guides give each path its own pool and token, so none of their files loses rate. Two things were wrong for a file that does share one.

- **A burst on one path cost the other its packets,** even with a token for the sum of their rates: 1,059 of 3,000 arrived. That was a new bug, and let an attacker on one path harm another.
  A relay now also holds each path of a shared token to the rate in its own hop report. `a_burst_on_one_path_of_a_token_costs_its_other_path_nothing` failed first.
- **Nothing told the operator** that a token was too small for its paths together. `hawser check` and the endpoint now warn, if the paths list a relay with the same address or name.
  `paths_that_together_exceed_their_token_at_one_relay_draw_a_warning` failed first. One relay under two addresses and two names is not noticed.

`a_crane_with_six_streams_and_three_pools_takes_at_most_50_lines` had one relay and one token for its three pools, and drew the warning. Each pool now has its own relay, and the assertions are unchanged.

**Second reading.** `isolation.rs` is stricter than before: it allows one work budget in place of eight.

A third review covered the limit for each path and the warning, and found no fault. The rate in a hop report is the path's configured one, and the token's limit still follows it, so a false report gains nothing.
That review also read the changed tests. `a_crane_with_six_streams_…` has the same lines and assertions, with other addresses. `World::new` in `relay_shares` builds the same world as before. Both are as strict.
