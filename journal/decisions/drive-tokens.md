# A drive's tokens are derived

## The problem

A desk that drives directly must pass the crane's relays. Tokens come from whoever has a pool's secret, which no host or desk has. There are 4,000 cranes, and any desk may get any of them within a round trip.

## The choices

Only the chosen options were built. The others were weighed by reasoning.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| who makes the token | the host, from its own for that crane: the new key is a hash of the old one and the new claims. The relay repeats both steps, and keeps no list | a token of each desk for each crane, which is millions, and lets any desk disturb any crane. Or the pool's secret at the hosts, whose theft would then cost the whole port |
| the drive's id | one of 32 that follow from the crane's, in the last 2,097,152 ids | a free choice, with which one customer could take another's path. Or a wider id, which is in each datagram |
| a stored id in that range | its issued token outranks any derived one | to refuse the file. One host in 2,048 has such ids for its desks |
| two desks with one id | the later `issued` wins at the relay | the generation, which a client chooses itself. A former driver could keep out the next |
| revocation | the claims have the parent's and the desk's connection, and both are looked up in today's list | a short life alone. That needs a host every few seconds, which is what the drive must do without |
| life | 48 hours, renewed by the crane's present host | the parent's, which is years. A desk would keep a way to each crane that it has ever had |
| rate | the parent's, shared by all that are derived from it | one for each token, which lets a holder use 32 times its rate. Or one with the parent's own, where a host's burst would cost the driver packets |
| a relay's `max_connections` and `max_rate` | a drive counts as its parent | twice, which would refuse drives at a relay that was sized for its cranes |

**What it costs.** A former driver that misbehaves can use up the rate of that crane's drives, until its token ends or it is revoked. A token's holder can send twice its rate in all.
The text of an issued token is as it was, so stored files open unchanged.

`adversity/drive_tokens.rs` plays both revocations, expiry, renewal and a former driver, in virtual time.
