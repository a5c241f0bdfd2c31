# VH4. The fleet's status passes while a removed host has its successor's token

Status: fixed

**Found by** the outside test of the fixes of control, tunnels and fleets (a model).

**How it showed.** A replaced host ran on with the same token, so its successor's take failed. The status listed it, but succeeded. The second form of OC12's fix caused it.

**Cause.** Only keys were looked at.

**Fix.** In a fleet with relays, a removed endpoint also fails the status while one of its connections exists, unless it is listed as stolen. It cost nothing.

**Test.** `a_removed_host_fails_the_status_until_its_keys_and_tokens_have_been_replaced`, which failed before.
