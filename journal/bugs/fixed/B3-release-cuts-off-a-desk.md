# B3. A client that may only release cranes can cut off a desk

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** `POST /v1/cranes/desk-0001/release` succeeded, and the desk stayed unusable through restarts.

**Cause.** Desks were left out of the list of cranes, but commands acted on any peer.

**Fix.** Both go by `is_desk`, so a take or a release of a desk is `not_found`.

**Cost.** A desk that was released earlier must be taken before the upgrade, since it cannot be afterwards.

**Test.** `the_commands_for_cranes_do_not_reach_a_desk`.
