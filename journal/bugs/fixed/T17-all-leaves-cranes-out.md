# T17. `release --all` leaves out the cranes that have no standby

Status: fixed

**Who found it.** A black-box test, on real processes. It repeated in 3 runs of 3, and not without the trigger.

**How it showed.** A host had two cranes, and one had a standby. `hawser release --all` released that one, did not mention the other, and succeeded.

**Cause.** `--all` chose only the peers with a list of consoles.

**Fix** (`commands/watch/handover.rs`). It now chooses every crane of an endpoint that has any list. An endpoint with none may be a crane itself, so it is left out, and the command says so.

**Test.** `a_command_for_all_cranes_includes_those_with_no_list`, which failed before the fix.

**Cost.** `take --all` now also takes such a crane back after a release.

**The first case again:** it holds.

## The attack

By a second black-box test, on real processes. The fix held in one case, one run each.
