# FD8. A firewall that dropped other packets made a sound stream `late`

Status: fixed

Found by the outside check of the first fixes (a model). It came with the fix of FD4, and was never released.

**How it showed.** The host dropped packets for another port, and the application read on the gateway's core. It got every message. At up to 2,000 drops a second, 11 of 250 messages were named `late`, and at up to 20,000, 399 of 1,000. The alarm blamed the firewall.

**Cause.** Three sends during which the host's count grew were taken for proof, however quickly it grew by itself.

**Fix.** They count only as far as chance cannot explain them: see [the decision](../../decisions/gateway-evidence.md#what-was-tried). That inference has since been deleted.

**Tests.** `a_flood_at_the_firewall_does_not_make_a_quick_readers_messages_late`, in which 289 of 300 were named before the fix.
