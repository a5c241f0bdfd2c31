# B8. The host held up an unordered stream

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** With 2% lost before the host, a desk on a clean path lost 11%, and a quarter took over 30 ms on a way of 13.

**Cause.** The host received in order. What waited behind a loss left at its deadline, with no time for the second hop.

**Fix.** [The host passes each message on as it comes](../../decisions/forwarding-out-of-order.md), and only the far end restores the order. The first case now loses 96 of 4,000, and 2 take over 30 ms.

**Cost.** Desks and cranes must be upgraded before their hosts.

**Test.** `reassembler/tests/forwarded.rs`, and `a_number_that_was_passed_over_is_kept_until_its_deadline_and_is_then_a_loss`. They were written with the fix, and not run without it. No test in CI reorders messages in front of a real host.
