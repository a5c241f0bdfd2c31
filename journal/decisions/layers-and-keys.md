# Three tags on a datagram, and no state on disk

## The problem

Relays must mix what they cannot read, and one of them may lie. Outsiders must not be able to use a relay or spoil a window. Wire format and
keys cannot be added later, so this was settled first, by reasoning; the numbers came afterwards, in
[`lying-relays.md`](lying-relays.md) and [`outsiders.md`](outsiders.md).

## The options

| | stops | bytes | what is left |
| --- | --- | --- | --- |
| seal each symbol, and tag each hop | wrong data; outsiders | 24 | a relay can spoil the sender's repairs, and with them other paths' equations. It can drop everything and forge counters, so that the sender keeps trusting it |
| the same with homomorphic MACs | false mixes too, at once | 32 or more | forged counters; and a key that every mix's checker shares, with no well-kept library |
| **the same with a path tag from end to end** | everything but false recodings | 32 | a false recoding is found only when it solves something, or is audited |

We took the last. Its point is that what the sender wrote is beyond doubt, so shutting a relay out costs only that relay's additions, and a
path's health is counted from datagrams that the relay cannot have made. It costs 0.7% of the wire and one GMAC at each end.
The first design had only the first two layers; this is a departure.

## Smaller choices

- **An epoch opens on the first report, not on the welcome.** That is one more round trip, and a restart takes about 220 ms of the 500 allowed.
  In return, every message that gets a number has a receiver that will account for it.
- **A hello names the sender's current epoch.** A sender that hears nothing cannot tell a blackout from a restart, so it goes on sending and says hello
  too. A receiver that still has that epoch ignores it, and the blackout's losses get their numbers.
- **One rule for a hop that goes quiet: knock again.** It covers a restarted relay, a new address and a renewed pass. Following any authentic
  datagram to its new address would be 100 ms quicker, and would let whoever copies one redirect the stream.
- **Keys renew by counter**, every 2²² datagrams, with no message. Counters start 500 below 2³², so every run wraps and renews in its first second.
- **The clock bound uses only the way back.** Half a round trip is not a bound. The sender echoes its quickest recent report, which gives a
  floor under the offset; heartbeats give a ceiling, which is used only to check the operator's claims. [`docs/clocks.md`](../../docs/clocks.md) has the rest.

## Wrong guesses

- A relay dropped a seat that it had not heard from for 5 s. `no-feedback` cuts the way back for 8, and lost 10% of its messages. A receiver's seat now
  lasts a minute while there is a stream to send it.
- We thought that one pending handshake for each path was enough against replayed hellos. A relay could still evict the real one for ever.
