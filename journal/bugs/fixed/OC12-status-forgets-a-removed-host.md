# OC12. `hawser fleet status` succeeded while a removed host still ran

Status: fixed

Found by the third outside test of the operator's tools (a model), as a lead.

**How it showed.** A relay left the inventory, and was never stopped. The status was 0, and no later run listed it.

**Cause.** Only the present machines were asked.

**Fix.** The ledger keeps the address of each machine that has left. If one answers with a file of this fleet, the status prints `removed`, as the loop that deploys reads it, and fails.

**Cost.** Each is asked for ever. One that does not answer counts as stopped, since a scrapped machine looks the same. One whose name or address is in use again is not asked.

**Test.** `the_status_names_a_removed_machine_for_as_long_as_it_runs`. It failed before the fix.

**The first form failed for ever while a host that is not trusted ran on,** so no later rotation could get past its first step. J5's script showed it. Now a removed endpoint is listed, but fails the status only while the fleet uses one of its keys.
Test: `a_removed_host_fails_the_status_until_its_keys_and_tokens_have_been_replaced`. Before the fix it was run only in a form with a mistake of its own; J5's script could not finish before, and holds now.
