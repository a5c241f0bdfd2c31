# The MTU of each hop

**The problem.** a4f87b33 let routers fragment. On two radios with an MTU of 1,280 and 5% of loss, one crane filled the centre's memory for fragments in 6 s, and 2.5 to 3.5% were missed (W2).
Its default of 1,400 split each MPEG-TS message (W10). Where a hop dropped long datagrams, a search from end to end shortened the symbols of *all* paths, which needed rules about
who could afford that ([X1](../bugs/fixed/X1-narrow-path-multiplies-packets.md)). IPv6 needed checks of ICMP as well ([X2](../bugs/fixed/X2-forged-icmp.md)).

**The decision.** The MTU belongs to a hop, so the trunk finds it (`hop/mtu.rs`), once for all its connections. A record that is too long is split on that hop alone (`hop/parts.rs`).
Symbols never change, so a narrow path can repair any of them, and is always ready for a cut. The search by lost repairs, the fit of streams, its timer and all reading of ICMP are gone.

Probes from end to end, with shorter symbols, were the other choice. They would have kept all of X1, so they were not built. Nor were parts that fill each datagram
from two records, which would halve a narrow hop's datagrams, but make each loss cost two records.

## Measurements

`promises/fibre-cut` in the simulator, with 4 streams, or 16 for the first second. Each cell has the share missed and the wire ratio. The simulator's narrow hop drops
and never fragments, so its first column shows the old search. *Single* losses are independent, in place of bursts of 20.

| case | seeds | a4f87b33 | now | starting at 512 bytes (6 seeds) |
| --- | --- | --- | --- | --- |
| as it is, 10 s | 40 | 0.0020%, 2.958 | 0.0024%, 2.957 | 0.0012%, 2.950 |
| the first second, cut from the start | 24 | 1.34%, 3.424 | 1.33%, 3.425 | 1.23%, 3.436 |
| the same with single losses | 24 | 1.05%, 3.378 | 1.06%, 3.380 | **1.45%**, 3.419 |
| the first second of 50 commands of 64 bytes | 24 | 1.29%, 35.99 | 1.27%, 36.55 | 1.15%, 36.50 |
| both radios have 1,280, 6 s | 12 | 0.0012%, 3.419 | 0.0010%, 3.196 | 0.0010%, 3.073 |
| the same with single losses | 40 | 0.0002%, 3.170 | 0.0015%, 2.984 | 0.0003%, 2.908 |
| their first second, cut from the start | 24 | 20.9%, 3.761 | 6.6%, 3.827 | **1.23%**, 3.522 |
| the 5G falls to 1,280 after the cut, 5 s | 12 | 0.25%, 3.296 | 0.19%, 3.143 | 0.20%, 3.124 |
| both radios do | 12 | 3.65%, 3.253 | 1.72%, 3.171 | 1.65%, 3.156 |

On real processes in namespaces, W2's two cases now miss 0.00% and 0.01%, with no fragment. A message of 1,316 bytes takes 3.1 datagrams on three paths, in place of 6.0.

**A wrong guess.** The first version (bfbbf155) started at 512 bytes, as RFC 8899 asks. I expected the probe's Ack before the first message. But a session starts on its quickest
path, and the others carry data from the moment that their trunks open. Three parts then tripled their loss for a round trip, and three tests of a thread that is overloaded from its start failed.
Now the configured size is used until something is lost. A narrow hop pays for that with its first round trip, as if it had opened later, and with some repairs afterwards. Most hops are not narrow.

**Two more.** A thin hop was at first probed when a record needed it. At 0.2 Mbit/s that probe held up the heartbeats, and `found/one-datagram-is-too-slow` reported losses late on 2 of 13 seeds.
There the records themselves now test the size. And I expected that no rule about load would remain. But with 530 bytes on one of two paths, a nearly full thread lost 6,000 of 64,000 messages a second.
So one rule stays, with no timer: a full thread leaves out a path that splits, while a wide one works. From 2 s on, that case then loses 3 in 4 s. The table is from before these two changes.

**The cost.** One probe each way when a trunk first opens, which is the 1.6% in the row of the commands. An Ack of 10 bytes in each tick with long datagrams. On a narrow hop a packet is lost
with either of its parts: the row with single losses misses more than shorter symbols did, for 6% fewer bytes. When an MTU falls, an IPv4 router used to fragment at once,
and now that path loses its long packets for three Acks. Neither ICMP nor the host's own `EMSGSIZE` is used to shorten that.
