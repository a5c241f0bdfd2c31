# N13. An outsider steals a path when a token is renewed

Status: fixed

**How it showed.** An outsider copied the Initial of a renewal from its own address, ahead of the original. The relay sent it the crane's 4,295 datagrams, and every message missed.
The same worked with a new secret, and when a shared trunk's opener left.

**The cause.** `Trunk::renew` forgot the trunk's address, so the first cookie won. It had to, because the address was a hash under the pool's secret.

**The fix.** A CookieReply has the address itself, and a trunk keeps it through every renewal. The cookie's proof now has all its 128 bits.

**The tests** are `racing_the_initial_after_a_new_token_or_secret_does_not_redirect_the_stream`, which includes the first case, and `racing_the_initial_after_the_opener_has_left_does_not_redirect_the_others`.
Both fail without the fix. With it nothing is stolen.
`tokens.py roll_out` missed nothing in three runs of four. The other missed 86 of 53,568 while the relays reloaded, before any token was under the new secret. The machine's load was about 70
on 32 cores, so that may have been a stall. See the attack below.

**The cost.** A CookieReply has 63 bytes in place of 45, which is still less than an Initial. Whoever sees it learns the end's address behind its NAT.
A new end cannot read an older server's reply, so relays and listening ends must be upgraded first.

## The attack

**The failed roll-out.** A separate review played its twelve steps in virtual time, with 16 connections on shared trunks, uneven reloads and three delays of the hops.

| network | seeds | missed |
| --- | --- | --- |
| clean | 60 | none |
| a relay stalls for up to 35 ms, several times a second | 60 | none |
| 1% loss on the only path, and stalls of up to 20 ms | 60 | at most 4 in a step, and no more at the relays' reloads than in the other steps |
| clean, and the relays stall for 100 ms at the reload | 6 | 88 to 104, all in that step |

A relay's reload only replaces its list of secrets and its limits. It renews no trunk, and the last new token was several seconds earlier. So nothing points to this fix, and a single stall of about 100 ms gives the number that was seen.
The failed run did not record stalls, so that is an inference and not a proof. The second row is now `no_step_of_a_roll_out_costs_a_message`, with three seeds.

**The upgrade.** `tokens.py roll_out` missed nothing with new relays and ends from before the fix. By reading, such an end takes every cookie for a new address. So it is 60 ms slower after a relay's restart, and has no defence against a racer, until it is upgraded.

**The reply is no amplifier:** 63 bytes answer 83, and only with a valid token's MAC. The vectors, the protocol and the dissector agree with it.
