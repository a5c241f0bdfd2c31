# The check of the new data plane

A checker that wrote none of the code read the rings, the cipher, moves between threads, hop receipts, spares and the API, and then tried to break them on real processes.
[P68 to P83](promises.md#rings-moves-receipts-spares-and-the-api) are their promises. The runs were at 4cc7abf8, 7b7550a6, 16c802d0, f31f5cc4, 1176039b and 6729767d, with assertions on. Its scripts are not in this repository.
The machine was saturated, so most runs show only safety.

## Faults

| what | how it showed | state |
| --- | --- | --- |
| A TCP write that was made without control reached the PLC | Both ends ran their files with no `[tunnel]`, during a release and a take, and then with it again. Their guards still allowed the old connection | mended: [the file has a mark too](../decisions/writes-without-control.md#across-a-restart). `a_tunnel_keeps_no_connection_from_before_a_run_of_its_file_without_it` |
| A reload could abort an endpoint | A peer was replaced by one with a `listen` path while it moved. The move gave up, asked for sockets like the peer's, and the worker panicked | mended. `a_peer_that_is_replaced_by_one_that_listens_while_it_moves_stays` |

Three lesser things were found by reading, and not played:

- `hawser drain` takes a relay that does not answer for no relay. On a machine that also runs a console, it then drains that console.
- No metric shows whether a hop has receipts, or how much a relay skips.
- A console that is paused obeys a take at its Unix socket however late, if that client still waits. The page said five seconds, and now says so only of other hosts.

## What held

**Rings, under random faults.** Two consoles and a host of up to four cranes, on three threads each, had six relays and lossy hops. Twelve C programs sent and received through rings, by blocking calls and by descriptors.
Each crane had four streams, or 24: ordered and unordered, with deadlines of 40 ms to 5 s, and messages of 0 to 65,536 bytes. In the later runs one in twenty was sent as up to 70 ms old.
About three faults a second overlapped: kills, stops and pauses of programs, ends and relays; cuts and blackouts; reloads that removed peers, relays or consoles, or changed streams or sockets; takes, releases, takeovers and drains.
A patch that is not in the repository made each end move half of its connections to other threads, without pause.

The record was held to: right bytes; each number once, in order, over all lives of a program; `valid_until`; nothing silently late; no old epoch; only the named controller's commands; no crash or hang; and delivery on every stream afterwards.
**None was broken, in 22 runs with about 2.5 million messages, 2,900 faults and 23,000 moves.** Descriptors and threads did not grow. One run took a stream past 65,536 messages.
Six kinds of lie were planted in a record, and the judge caught each. It cannot see the one send or event that a killed program had not yet written down.
With moves and no other fault, on quiet cores, none of 50,839 messages missed. Framed UDP gateways were safe too, in one run with 954 moves.

**Rubbish.** A client wrote false positions, labels, times and bells, sent bad requests, restarted its streams and never stopped ringing, in thousands of sessions. The service never crashed or hung, and gave every stream back.
In 105 s of that its memory stayed at 24 MiB on one thread. With forced moves between three it rose from 46 to 58 MiB, which was not traced.
On quiet cores its neighbour on the same thread missed none of 6,800 messages. Other users were refused, and a reload closed the ring of a user who had lost the stream.

**Receipts.** `hawser lab --interface ring` played `edge/random-bursts` with 8 cranes, while relays were paused and killed in turn and the fibre was cut. One of 224,127 messages missed, with no breach, and skipping halved the bytes after the relays.

**The API.** Ten kinds of caller tried twelve commands beyond their rights: no certificate, another authority, a name only in the CN, a wildcard, a certificate that a client had signed, and so on. Those and 20 bad requests changed nothing.
In 72 races of two takes with `if_free`, exactly one won each time. In 24 races with a plain take, `if_free` never displaced it. It also left a silent controller alone. A reload revoked a connection that was already open.

**Spares.** With `takeover_after = "500ms"`, 16 cranes with a message every 0.1 to 2 s kept their console. A drain filled two spares to their capacity and no further, and said what was left.

## The cipher

The seal is the generic SIV construction, with three independent keys. Its input is unambiguous, since the nonce has the length of the associated data. Text is wiped unless its tag is right, and a source is decrypted for its tag before anything uses it.
A repeated nonce shows only whether two texts are equal. That rests on one claim beyond the usual ones: AEGISMAC's collisions cannot be found under a repeated nonce. As the checker recalls it, its specification allows that use; the text was not at hand.
**The composition has had no outside analysis,** and AES-GCM-SIV had.

A long short tag is the XOR of two lanes' tags, so three tags under one nonce give a fourth. The manual says that, and a forged one can only lose messages.

`scripts/protocol-vectors` uses `pyaegis`, which is the same libaegis, so the vectors check the composition and not the primitive. A plain Python AEGIS-128X2 that shares no code with it gave the same `vectors.txt`.
It also agreed with libaegis's software, AES-NI and AVX2 code on 295 lengths up to 8,700 bytes, for the key stream, the tag and a MAC that is fed in two parts.

## Tests that were changed

| test | verdict |
| --- | --- |
| `known-failures.txt`: S9 from 80 to 45; S15's line removed | stricter |
| H20, H21, H22, H24 and D14, from expected failures to assertions; the fuzz target `consoles`, which no longer excuses a boot; the cap on a relay's repairs | stricter |
| the log's `an_overload_of_many_streams…`, split in two | **looser** for unframed receivers: they keep every number, but their lines have no ceiling now. That is the price of D14 |
| `pauses_in_turn_do_not_cover_each_other` | **had lost seed 5,081** with no reason given. It passes, and is back |
| N18's expected failure, on a new seed three times | as strict: the old seeds are assertions now |
| T32's expected failure, on any of five shares | as strict: a fix must mend all five |
| `the_whole_port_has_two_matching_ends…`, without the example's new spares | as strict as before. The spares' ends are only counted |
| the fuzz target `receipts`, whose reports no longer have damaged lengths | narrower, for a tighter assertion. `relay` still damages them |
| interleaving, filler and gathering, with new expected values; the simulator's turns | as exact, for the new mechanisms |
| the simulator no longer visits a connection in every turn | stricter |
| `a_sender_that_stops_in_a_blackout…`, which now has a listener | as strict. H22 made the old one wrong |
| the system tests' judge, with one more rule for refusals | stricter |
| the lab's NAT, with a mapping for each socket | as strict |
| `while_control_stays_a_connection…`, whose write is now acknowledged before the boot | changed by this checker, so it needs another reader. Its assertions are the same |
| wire kinds and bits that are no longer unknown; new fields and signatures | as strict |

## Not tried

Relays and cranes that lie about receipts, on real processes; the code was read, and the simulator plays them. Sick relays. Python and GStreamer on rings. A restored snapshot.
Time namespaces and suspends under a ring. The library's own endpoints under forced moves. The renewal of keys at 2^22 packets, and numbers past 2^32. Any rate at full size.
