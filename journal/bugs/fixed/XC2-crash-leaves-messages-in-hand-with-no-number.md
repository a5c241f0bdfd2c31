# XC2, XC3. A receiver's crash left the messages in hand, and an unordered stream's gaps, with no number

Status: fixed

Found by the outside test of the core (a model).

**How it showed.** At 16,000 messages a second, 18 of 90 crashes left messages in no frame and no line. With 5% loss, 8 of 30 left gaps of an unordered stream.

**Cause.** The note of an epoch's end had only the highest number that the adapter had been given. That covered what still waited in a batch or for ARP, and the gaps below it.

**Fix.** The note also has a cursor, which moves only after the adapter's flush, and stops at the first gap or held message. A UDP gateway notes each message before its system call, and the next run names those as late. So all others from the cursor on certainly never left, and come as `lost_after_end`.
Rings, desks, hosts and tunnels do not show which have left. Their span is logged as `unreported`.

**Cost.** A few loads and one store for each round of deliveries. A loss that was reported just before the crash may be repeated. `lost_after_end` may name numbers below a delivered one.

**Since.** A ring's program and a linked one say how far they have read, and get the rest as lost ([XL9](XL9-a-full-rings-losses-die-with-the-service.md)). What a host held at its crash is found by its desks and cranes, in the count.

**Tests.** `what_waits_in_a_gateway_at_a_crash_is_named_by_the_next_run`, which failed before the fix. `after_a_crash_each_number_has_been_reported_or_may_have_left_or_else_is_lost` crashes 2,000 seeded receivers at any step. Both scripts hold.
