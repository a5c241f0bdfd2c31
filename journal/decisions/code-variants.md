# Which window, and which recoding

The brief asks for sliding-window random linear coding with recoding relays, and for a look at the variants first. This entry
weighs them against what was built. Each judgement is marked:

- **Read**: from the literature. We had the RFCs and drafts, but of most papers only the abstract.
- **Reasoned**: our own argument. The alternative was not built.
- **Measured**: in the model, the simulator or a benchmark, with the entry that has the details.

## What the job rules out

A message has 60 ms, and the paths take 8, 25 and 40. A path can vanish without notice. Relays must not read, and may lie.
At 2,000 messages a second, only 36 to 100 are ever worth repairing.

## How the window closes

| variant | its idea (read) | what we did |
| --- | --- | --- |
| Tetrys (RFC 9407), AC-RLNC, Caterpillar with feedback | Acknowledgements shrink the window or call for repairs. | Left. With the fibre cut, the quickest round trip is 50 ms, and a repair that answers it is late (reasoned). Reports only set rates. |
| RFC 8681 | A bounded window, sources sent as they are, and repairs that name a seed and a range. The decoder remembers more than the encoder. | Taken, as the base. It has no recoding and no defence against an altered header, so the format is our own. |
| Caterpillar RLNC | A finite window with no feedback, stored in a ring. | The same in spirit. We name symbols by absolute number and not by place in the ring, so that a stale equation stays true (reasoned). |
| Multipath Caterpillar | One window, dealt out to the paths by rate. | The brief's own scheme. We kept its shares and not its single window, which missed 0.106% with the fibre cut against 0.0027% for a window for each path ([measured](delay-asymmetry.md)). |
| Rely, Kodo-slide | Symbols time out, and an idle stream is flushed. | Both taken. Our time runs from the send, not from arrival, or it would prove nothing. |
| Block codes, PACE | Repairs belong to fixed generations. | Left. Reed-Solomon blocks tuned for 20-packet bursts beat our rule there, 0.002% to 0.008%, and then missed 0.9% in fades ([measured](repair-shape.md), with rough tuning). |

## What a repair mixes

| variant | its idea (read) | what we did |
| --- | --- | --- |
| Dense, as RFC 8681 advises for short windows | Every repair mixes everything live. | Built first. It is the best against scattered loss and bounded bursts, 0.001%, but a long fade leaves so many unknowns that none is solved in time: 0.126% in fades of 10 ms ([measured](repair-shape.md), model). |
| Streaming codes (Martinian, Badr, Khisti) | Delay the repair, so that a burst's oldest loss is solved first. | Their constructions assume a longest burst, which fades do not have (reasoned). The idea carries over: repairs of two symbols, one of them nearly due, missed 0.067% in those fades and 0.008% in bursts, for the same bytes ([measured](repair-shape.md), model). |
| Sparse, perpetual and band codes | Mix fewer symbols to save work, and pay in extra packets. | We expected to avoid them, since the overhead is said to be worst in short windows. That was wrong for us. We send far more repairs than there are losses, so rank is plentiful and time is scarce. |
| Kurant's spreading; S-EDPF | Schedule by arrival time, and use a quick path's slack. | Taken: the late repairs go on the quickest path, since only it can still deliver them. |
| Cauchy windows; Siamese | Structured coefficients, or running sums. | Left. Random ones over GF(256) waste about one equation in 256, which is nothing beside our redundancy, and a relay's mix would lose the structure anyway (reasoned). |
| Fulcrum, and GF(2) generally | XOR in the network, and a large field outside. | Left. A mix of 64 symbols takes 0.9 µs in the cache and about 8 among 4,000 streams ([measured](decode-and-recode-cost.md)), so the cost is memory and a cheaper field would not touch it (reasoned). |

## What a relay does

| variant | its idea (read) | what we did |
| --- | --- | --- |
| Recode everything | Each arrival is replaced by a fresh mix. | Built only to size a relay (`recode = { all = N }`). It takes 2 to 18 cores for 500,000 a second ([measured](decode-and-recode-cost.md)), turns every source into an unknown, and leaves nothing that a receiver can check before decoding (reasoned). |
| Systematic two-hop | Forward what comes, and add mixes. | Taken. |
| The sliding-window recoder; AC-RLNC | Each hop has its own rate, and the relay drops what is not innovative. | The rate is taken, from the loss that the receiver reports. Our relay leaves out what names only sources that it has seen, but does not eliminate: that would cost as much as decoding (reasoned). |
| Blank Space | No new input, no output. | Taken. It is also why a [woken relay](relay-crash.md) sends no flood. |
| The RLNC symbol draft | Packets are uncoded, seeded or carry explicit vectors. | One form does both of the last two. Sources that a relay mixes stay seeded, so 256 take 8 bytes, and only mixed repairs are spelt out. |
| BATS (RFC 9426) | Recode within small batches. | Left. It is made for many hops, and waits for each batch (reasoned). |
| Symbol-wise decode and forward (Fong) | The relay decodes, and codes again. | Left. Our symbols are sealed, so a relay could decode them, but it would do a receiver's work for every stream (reasoned). |
| Homomorphic MACs | A tag survives mixing, so a false mix is refused as it comes. | Left. We check after decoding, keep the sender's own repairs to use again, and shut the liar out. That adds no bytes to a mix, but notices later (reasoned). |

## Is recoding worth it?

In `hawser sim`: 16 streams, 30 s, seeds 101 to 103, about 960,000 messages each (measured). The dense sender is e1b9ffd's, and the sparse one 2129e7e's.

| scenario | relays | dense: messages missed | wire ratio | sparse: messages missed | wire ratio |
| --- | --- | --- | --- | --- | --- |
| `thin-backhaul` | forward only | 137, 89, 166 | 2.35 | 130, 130, 106 | 2.34 |
| | recode | 0, 7, 1 | 2.81 | 0, 0, 21 | 2.79 |
| `fibre-cut` | forward only | 29, 32, 36 | 2.92 | 32, 32, 9 | 2.83 |
| | recode | 33, 1, 0 | 3.52 | 50, 12, 7 | 2.85 |

Behind a thin first hop it is, since only the relay has room to add anything. With room at the sender it hardly is. The dense sender's relays added a fifth to
the bytes, where the promise was kept nearly thirty times over without them; the sparse one asks for almost nothing, and misses about as much either way. In the model, a relay's
dense mix is worth just what a sender's dense repair is, and less than a well-aimed sparse one ([measured](repair-shape.md)). So what recoding saves is the
first hop's bytes. It is not a better code.

## Patents

Several patents concern finite sliding-window decoding, relay buffers and coded multipath, among them US 11,424,861, 9,160,687 and 9,877,265, and
others have been declared against RFC 8681 (read). We have not analysed their claims. Have that done before a commercial deployment.
