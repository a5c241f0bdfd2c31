# R11. Two reloads end epochs that they should not, and `hawser check` hangs on a slow rate

Status: fixed

`small_promises.py` showed all three, and now passes. The three tests on real processes failed before their fixes.

**A token with another rate ended every epoch,** if the path had no `rate`. The path's rate is then the token's, so the reload took it for another connection. Such a rate now changes with the
token. A lower one limits the congestion controller at once. A higher one holds from the next handshake, because the ends have agreed on the highest there; an operator who
wants it now states the `rate`. A responder drops its open offers at the change, so that one initiation never gets two responses under the same keys.
Tests: `a_token_with_another_rate_ends_no_epoch_unless_the_file_states_the_rate` and `a_lower_rate_holds_at_once_and_a_higher_one_from_the_next_session`.

**A port that was taken ended an epoch,** if the old file had that port at another address. The reload's trial skipped every port of its own, so the stream was stopped, and the failure rolled back. The trial
now skips an address only if its own sockets alone are in the way. Where a wildcard covers one of its own, it reads the kernel's table of sockets. Without `/proc`, that case is rolled back as before.
Test: `a_port_that_is_taken_at_another_address_ends_no_epoch`.

**`hawser check` did not return** for a path of 45 bit/s or 9.6 kbit/s. It plays 3,000 messages at 30% of the rate, tick by tick. With no path of 64 kbit/s it now says so, and leaves the costs out.
Test: `a_very_slow_path_is_checked_with_no_costs`.

## The attack

**Found and fixed.** An initiator repeats one initiation for as long as its peer is away, and that kept the old rate. The peer then agreed on 45 Mbit/s where the new token had 10.
A new rate now discards the initiation. Test: `a_rate_that_changes_during_a_handshake_holds_at_both_ends`, which also has the responder's rule.

The ports and `hawser check` were only read. In a running session, a lower rate limits only what this end sends; the peer learns it in the next handshake.

**A third review** read the discarding of an initiation, and found no fault. A reload that leaves the rate as it is discards nothing.
