# F6. Without root, tests shared fixed ports, and some skips could not be seen

Status: fixed

**How it showed.** By reading. The tests of hand-over use the guide's fixed ports, and commands that find every endpoint of the machine.

**Cause.** `Fixture::new` gives a test its own network only with `CAP_SYS_ADMIN`. Three skips used `eprintln!`, which the harness hides in a test that passes.
`dig_asks_dnsmasq` did not look in `/usr/sbin`. One probe took "not permitted" for "not installed".

**Fix.** Such a test starts with `in_own_network`. Without that capability it runs again in a user namespace, and is skipped if that is not permitted either.
Every skip goes through `hawser_testkit::skip`, also from a test that runs again. `scripts/test` lists and counts the skips at its end.

**Rerun.** As user 65534, the tests of `handover::` pass side by side. Four tests that need root each print `SKIPPED` with their name.

**Cost.** Where no namespace at all is permitted, the tests of hand-over on real processes are skipped. `adversity/consoles` still runs there.

## The attack

**Second reading.** No assertion, limit or workload changed. With root, the tests of hand-over run as before. A test that runs again in a namespace must now also exit with success. It is as strict, but for the skip that is stated above.

`folders.rs` lets a known failure list two reasons. Every failure must still match one, a file that passes still fails the test, and no older line was widened. It is as strict.
