# O14. One token gives eight times its rate at a relay

Status: fixed

**How it showed.** It was known, and `docs/security.md` had been softened for it. A token for 45 Mbit/s, used on all eight paths, had 309 Mbit/s forwarded. With costly repairs it took 144% of a thread, where its work budget is 18%.

**Cause.** A token does not name a path, and the relay kept its limits for each attachment.

**Fix.** The rate and the work budget belong to the token (`relay/tokens.rs`), and all its attachments at a relay share them.

**Tests.** `one_token_has_its_rate_once_on_all_its_paths_together`. `no_attack_takes_more_than_its_share_of_a_relays_thread_or_holds_it_for_long` allowed the budget once for each path, and now allows it once: that attack takes 18.1%.

**Cost.** Paths that use one token at one relay now share its rate, so such a token needs the sum of their rates. Tokens with the same claims count as one, also under two secrets. Each record costs one more look-up in a table, which was not measured.

Source files are under `crates/hawser-proto/src/`.
