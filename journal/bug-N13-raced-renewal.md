# N13. An outsider steals a path when a token is renewed

Status: fixed

**How it showed.** An outsider copied the Initial of a renewal from its own address, ahead of the original. The relay sent it the crane's 4,295 datagrams, and every message missed.
The same worked with a new secret, and when a shared trunk's opener left.

**The cause.** `Trunk::renew` forgot the trunk's address, so the first cookie won. It had to, because the address was a hash under the pool's secret.

**The fix.** A CookieReply has the address itself, and a trunk keeps it through every renewal. The cookie's proof now has all its 128 bits.

**The tests** are `racing_the_initial_after_a_new_token_or_secret_does_not_redirect_the_stream`, which includes the first case, and `racing_the_initial_after_the_opener_has_left_does_not_redirect_the_others`.
Both fail without the fix. With it nothing is stolen.
`tokens.py roll_out` missed nothing in three runs of four. The other missed 86 of 53,568 while the relays reloaded, before any token was under the new secret. The machine's load was about 70
on 32 cores, so that may have been a stall. It was not diagnosed.

**The cost.** A CookieReply has 63 bytes in place of 45, which is still less than an Initial. Whoever sees it learns the end's address behind its NAT.
A new end cannot read an older server's reply, so relays and listening ends must be upgraded first.
