# Trunks: version 3 of the wire format

## The problem

In version 2 each connection had a hop of its own to each relay. A centre with 250 cranes made about one send for each message, and the relays two. The kernel took more than half
of all the time. It can send a *run* of datagrams in one call, but only if they have one destination and one size. So connections must share a hop, and their packets must be packed.

## Which connections share

A trunk must end on one thread at each side, or most of each run would be handed to other threads. A crane's own datagrams must reach that relay thread too, and the kernel
steers them by their first bytes.

| option | outcome |
| --- | --- |
| The centre's thread decides, and tells the relay | Not built. The crane's datagram does not say which trunk its peer uses, so the relay would need a table that all its threads share. |
| A token for a whole group | Not built. One stolen token would then speak for 32 cranes, and a crane could not be revoked alone. |
| A group size that is configured | Not built. Every end and every relay would have to agree on it. Spacing the ids gives smaller groups with no setting. |
| **A group is 32 consecutive ids** | Chosen. Every machine derives the thread and the order of the relays from the id alone. |

32 cranes are 64,000 messages a second, which is about what one thread carries. The price is that load comes in lumps: one group is 0.9 Gbit/s at a 5G relay after a fibre cut.
An operator whose relays are too small for that spaces the ids.

## Keys

Any member may open the trunk, with its own token. Every other member proves its token in an Attach record, which is bound to that trunk. So each keeps its own rate limit and expiry.

The trunk's keys cannot come from the opener's token, because the holder of that token could then forge the other members' records. They come from an X25519 exchange between a new key of the
client and a key of the pool. The token carries the pool's public key, so it grew to 85 bytes. **All tokens must be issued again.** [The attack on the draft](../reviews/version-3-attack.md) has the other findings.

## The order of the relays

Plain rendezvous hashing places thousands of connections evenly, but 4,000 cranes are only 125 groups, and some of 32 relays would get three times their share. So the first choice has a bounded load, which every end
can work out alone.

**A wrong guess:** the first version let a group take any relay that had room. Adding one relay could then move a group far down its list, and the two ends did not meet while only one of them had the new list.
A test found it. The choice is now among the best three. In 50 pools of 32 relays, the fullest relay has at most 6 of 125 groups, where the first version had 5.

## Packing

A record has a head of 4 bytes. Short records share a datagram, datagrams are padded to one size, and the short one goes last. The packet kinds that carried control frames beside data are gone.

- A trunk with one connection is usually a radio, and pads at most 16 bytes.
- A datagram grows past its longest record only up to 1,232 bytes, which every IPv6 path passes. The ends find a hop's true MTU from lost *records*, so they would not notice a hop that drops only packed datagrams.
  The price: a control packet no longer shares a datagram with a symbol of over about 1,000 bytes. The test of that sharing now uses messages of up to 900 bytes, where it used 1,000.
- **A wrong guess:** we thought that the order within one send could not matter. But a short source then came after the dense repairs that include it. The receiver decoded it, and a relay kept those repairs, so that its
  combinations reached back twice as far and a quarter were late. The promised scenarios did not show it, but one lossy path missed three times as much as before. Now all sources go first, at the price of a second run.
- Jumbo frames are used only in a shared trunk whose path has a large `mtu`.
- A shared trunk's datagrams get one more byte of padding, so that the last is always shorter. Otherwise the kernel may join two trunks into one run, and steer both to the first one's thread.

## Fewer passes over each byte

| tag | version 2 | version 3 |
| --- | --- | --- |
| hop, to a relay | everything | everything, since the relay mixes those bytes |
| hop, from a relay | everything | the heads, and the path tags of sources and repairs; all of any other record |
| path, on a source | everything | the stream's number, the symbol's number, its length and its own tag |
| path, on a repair | everything | everything, and the stream's number |

A source is now decrypted when it arrives, or compared with the copy that is already held. It is decrypted again when it is delivered. Leaving out the first pass saved 0.6 µs of the receiver's 10, which is the most that keeping the plain text could gain.

**Short tags are SipHash.** Most tags now cover a few dozen bytes, and AES-GCM has a large fixed cost for each call, most of all when its key is not in the cache.

| a tag over a short input, ns | key in the cache | not in the cache |
| --- | --- | --- |
| AES-GCM of aws-lc-rs | 121 | 658 |
| **SipHash-2-4** (2522b4f) | 37 | 54 |

GHASH and AES from separate crates were no quicker than the first row. Inputs of over 256 bytes stay with AES-GCM, which is quicker for each byte.

The stream's whole number is in the path tag because its byte is used again after 256 epochs. A relay could hold a packet until then, and so move the new stream's window.

**A hole that the draft had:** towards a client, the bytes that the hop tag covers were themselves a valid datagram with the same tag. Anyone on the path could send that first, and use up the packet number.
A record that is cut short now makes the datagram invalid.

## A frame leaves in one send

Since 0bc24c7 a path's pacer may get 4 ms ahead, and late repairs and the copies of small messages wait for the next frame. The relays' sends fell from 0.90 to 0.71 for each message. The port's days missed the same 0.0009%.

A relay could gather its own repairs in the same way, but they are the ones with the least time left:

| a relay's repairs may be moved by | `long-fades` missed |
| --- | --- |
| **about 1 ms**, as before | 0.0636% |
| 2.1 ms | 0.0675% |
| 4.2 ms | 0.0732% |

## What it costs

In the simulator, with six seeds of each promised scenario, version 3 misses about as many messages as version 2, and has 0.3 to 0.4% more bytes on the wire.

Three scenario files passed on only about half of all seeds in version 2 already, and the four bytes moved their own seeds across the limit: `tight-radios`, `jitter-then-burst` and `slow-queue-and-a-paused-receiver`.

[The record of the bars](../runs/bars-of-0.2.md#issue-14-forty-cranes-a-core) has the processor time.
