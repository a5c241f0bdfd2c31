# N5. Two ends that reach the same relays never meet

Status: fixed

**How it showed.** The initiator lost its route to two relays of four. The path stayed dead with `no_peer` at both ends, although both reached the other two.

**The cause.** A responder was content with two relays that answered, even if the initiator was at neither. And neither end ever looked beyond four.

**The fix.** Both ends wait at up to four relays while the peer is missing. After 1 s each also visits the rest of the pool, one relay at a time: `hop/scout.rs`.
To wait at all of them would cost a centre too much when many cranes are away.

**The tests** are in `adversity/meeting.rs`. These fail without the fix: `ends_meet_within_a_second_if_one_of_them_reaches_only_one_relay_of_four`,
`ends_meet_although_they_share_none_of_their_first_four_relays` and `an_end_that_has_waited_for_long_is_found_at_any_relay`. Another bounds the relays that an end calls, and one in `scout.rs` has two ends out of step.

**The first case.** `host.py half_reachable` misses 522 of 10,000, all in the first second. It missed 9,996.

**The cost.** A responder whose peer is away holds four relays in place of two. In a pool of more than four, such an end also opens a trunk every 2 s, and after one round every 5 s.
With *m* relays beyond the first four, two ends that lose each other meet within about 2*m* s. An end that has long been waiting is found within 10*m* s if the other
reaches few relays. If both must search and are out of step, it takes a number of rounds that is a matter of chance, about *m*.

## The attack

A separate review measured a centre with 1,000 absent cranes and one live one, on real processes on loopback, for 15 s each. The live crane missed none of 3,000 messages in any run.
The table has the traffic of the centre and all relays together in Mbit/s, before and after the fix.

| the centre is | 4 relays | 8 relays | 32 relays |
| --- | --- | --- | --- |
| the responder | 3.2, 3.8 | 3.2, 4.4 | not run |
| the initiator | 18.2, 17.9 | 18.1, 28.8 | 18.6, 38.8 |

At the most, the centre used 0.16 of a core, and all relays together 0.26. So the cost is up to twice the traffic in a large pool. Nothing was changed. Two idle ends that are out of step were not tried further.
