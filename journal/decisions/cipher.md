# AEGIS-128X2 for seals and tags

**The problem.** Seals and tags took 4.2 µs of the 31 that a message costs over all roles. A message is sealed and opened once, and has about six long tags and nine short ones.
On a warm cache that would be 2.4 µs. The rest was mostly the keys: each AES key lay behind a pointer, with its schedule and its table, and was cold at each visit.
Whatever replaces AES-GCM-SIV must keep [a repeated nonce harmless](repeated-nonces.md).

## Fewer passes

None was found. The tag towards a client already skips the symbols, and a source's end-to-end tag covers only its symbol's tag. The tag towards a relay must cover every byte: the relay recodes them,
so an outsider could otherwise get an honest relay quarantined. To check only some redundant records would help a lying relay.

## Faster passes

Nanoseconds for a call, as the best of 60 rounds of 500, on a Zen 5 with a warm cache. The crate is `aegis` 0.9.23, which is libaegis.

| 70 bytes; 1,206 bytes | a tag | a MAC that allows a nonce twice | a key stream | a seal |
| --- | --- | --- | --- | --- |
| AES-GCM and AES-GCM-SIV, aws-lc | 105; 193 | | | 171; 486 |
| AEGIS-128L | 49; 107 | 69; 133 | 36; 94 | about 125; 245 |
| **AEGIS-128X2** | 62; 96 | 88; 122 | 47; 77 | about 155; 220 |
| AEGIS-128X4 | 50; 61 | 92; 104 | 39; 51 | about 150; 175 |

The last column is the sum of the two before it and of 20 ns of SipHash. The same core, with only some of its instructions, for a tag of 1,206 bytes:

| | AVX-512 and VAES | AVX2 and VAES | AES-NI, 128 bits | no AES |
| --- | --- | --- | --- | --- |
| AES-GCM | 209 | | 211 | 3,850 |
| AEGIS-128L | | | 114 | 7,700 |
| AEGIS-128X2 | | 96 | 143 | |
| AEGIS-128X4 | 61 | 150 | 316 | 15,200 |

**We chose X2.** X4 would save 0.3 µs more for a message here. But with 128-bit registers, as on Skylake, Zen 2 and ARM64, its state does not fit in them, and it would cost about 1.6 µs more than AES-GCM did. X2 is
no slower than AES-GCM on any x86 with AES instructions. With none it is two to four times slower. On ARM64 the test vectors pass in an emulator, and nothing has been timed; aws-lc had no assembly for GCM-SIV there.

**By itself** it took the seals and tags of both ends from 3.5 to 2.0 µs in a profile of 64 cranes, and the relays' from 0.7 to 0.4. A stream's keys are now 48 bytes, and a path's 32 more, with no pointer.

## The seal

AEGIS itself gives its state away if a nonce is repeated, so the 6% of the review's patch could not be had as it stood. The seal is the generic SIV mode: a pseudorandom function of nonce, associated data and text is the tag,
and the nonce of a key stream. AEGISMAC may repeat a nonce, but its authors do not claim that its result looks random. So SipHash follows it, which makes a pseudorandom function of any MAC whose collisions cannot be found.
**The composition is ours, where GCM-SIV was an RFC.** That is the price of about 0.7 µs. To go back, change only `Cipher`.

A short tag may still be forgeable after a repeated nonce, as with GMAC, and still has keys of its own.

## A kernel of our own

`hawser-codec/src/aegis/` keeps the state in AVX2 registers, and the library remains for processors with no VAES. A test holds it to the library's bytes at every length. Warm, on a busy Xeon, in ns:

| 70 bytes; 1,250 bytes | a tag | the MAC | a key stream |
| --- | --- | --- | --- |
| libaegis | 87; 133 | 119; 163 | 60; 107 |
| **the kernel** | 42; 79 | 70; 101 | 29; 77 |

So each call saves about 45 ns. By the count of calls, that is about 0.3 µs a message at a sender, 0.2 at a receiver and 0.12 at the relays. It needs no change of the wire, and no batches.

- **A wrong guess:** that the chain through each input's XOR set the pace. Moving the XOR behind the round gained under a tenth, and the same in the set-up nothing.
- Not built: two tags at once with AVX-512, which took 67 ns each against the library's 160 in a prototype, and eight SipHashes at once. Beside this kernel each would save a relay under 2%.

## AVX-512

The kernel is now written once, for pairs of blocks. With AVX-512 a pair is one register, so two states fit, and a symbol is decrypted and authenticated in one pass. Warm, on a Zen 5, in ns for 1,206 bytes:

| | a tag | the MAC | a key stream | to open |
| --- | --- | --- | --- | --- |
| AVX2 | 76 | 87 | 67 | 146 |
| AVX-512 | 73 | 89 | 60 | 97 |

One state alone gains nothing, since each update waits for the last. At a centre the change saves 86 ns a message, or 1.2%, which would not justify a kernel by itself.

## Small things

- SipHash spent a third of its time on joining three slices: 31 ns for 30 bytes, against 20 with the counter as one word. The bytes are the same.
- Short inputs stay with SipHash up to 256 bytes, although AEGIS wins from 140 here. Without AES instructions its fixed cost is 5 µs.
- Not done: the limits on guesses at a tag were made for GMAC, where one forgery helps the next. They may now be needless.
