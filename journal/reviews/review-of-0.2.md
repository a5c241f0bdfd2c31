# An attack on the work for 0.2

A separate review attacked the changes since e54722b: the endpoint, trunks, relay repairs, overload and the new controller. A finding counted only with a test or a
scenario that failed. All figures are from the simulator. No attack gave a wrong, repeated, reordered or silently late message, or a panic.

## Found, and fixed

| finding | cause | fix | test |
| --- | --- | --- | --- |
| After its host had been very slow for 2 s, a receiver kept all video paused for good, although it was idle. | It paused all but one stream of commands, and took their rate for its capacity. It measured that again only above half load. | At a low load the figure doubles until a stream fits. | `adversity/overload.rs` |
| A relay that sent valid statuses at its path's rate cost eight cranes on one thread 87% of their messages. Cutting that path cost nothing. | A valid status counted as honest load, so the thread paused streams, on all paths. | A client takes one status a millisecond, and refuses the others. | the same |
| A peer that numbered messages and never sent them raised its neighbours' losses in an overload by 64%. | Its claimed losses counted as load, so the thread paused everything of lower priority. | Losses count only as far as the stream's sources show them. | the same |
| A relay's dense repairs were worse than at e54722b: 17% to 27% named an expired symbol, against under 5%. | The packer sent a frame's short source after the repairs. The relay took those for news, and kept them for a whole horizon. | [The packer](../decisions/trunks.md) keeps repairs behind the source. | `found/repairs-overtake-a-short-source.toml` |
| The one path that was left after a cut got a fifth of the repairs that it needed. | Jitter had once looked like a queue, which limits repairs. The exception for a lone path counted paths that were down. | It counts only active paths. | `found/last-path-keeps-its-repairs.toml` |
| New tokens for two connections of a trunk, 5 to 7 ms apart, lost a few messages on that path. | The second renewal dropped keys under which the relay was already sending. | The keys are kept, and another renewal follows. | `adversity/trunks.rs` |
| One connection's jumbo record padded the datagrams of the others beyond their MTU. | The size of a run ignored the least MTU. | Such a record is not part of the run. | `hop/packing.rs` |

The two regressions came from 36 random workloads, played beside e54722b. The five that looked worse were then played on eight seeds. These are the sums of their misses.

| workload | e54722b | before the fixes | after |
| --- | --- | --- | --- |
| two paths, 200 ms, 8% loss behind one relay | 0 | 90 | 2 |
| one path, fades of 3 ms | 224 | 423 | 297 |
| two paths with fades of 3 ms, and cuts | 334 | 590 | **536** |
| a fourth | 448 | 546 | 444 |
| two paths of 30 Mbit/s, 4 ms of jitter, and cuts | 17 | 610 | **147** |

We first blamed the relay's new sparse repairs, because `--recode off` mended the first four. Switching only those off made no gain. Sending records in their own order did.
We also built the fix in the relay: it dropped a buffered repair once all its sources had come. With the old packer the first four then missed 0, 241, 346 and 456. With the new packer it changed nothing, so it was not kept.
Other changes came between the two measurements, and one fade moves a sum by about 100.

## Left

- The last workload is still worse than at e54722b. Its jitter is taken for congestion, and the limit on repairs then backs off. Without that back-off it missed 8.
- The second and third workloads are still above e54722b. Eight seeds are too few to say whether that is chance.
- `crane/stop-before-video` passes on its seed after these changes, so it left the known failures. It has passed and failed by turns, and nothing here was aimed at it.
- Read in the code, and not proved: when a trunk's opener leaves, the trunk forgets the address that the relay last saw. Its next opening then does not prefer that address to a racing attacker's.
- Not tried: hand-over between consoles, which landed during this review; an overloaded relay; a flood of packed records on real sockets.

## What held

- One refused token among eight in a trunk, through 96 restarts of the relay. The others were back within 50 ms each time, against 42 ms with no such token.
- Six connections of eight leaving a trunk, 3 to 200 ms apart, with traffic in both directions. The other two lost nothing.
- A relay's flood of false control packets, or of false recoded packets, at its path's rate. Nothing was lost.
- A thread that was 8 or 20 times slower for 2 s, and then again for half a second. All streams were whole again after a second.
- The other 31 workloads: on their one seed, none missed much more than at e54722b, and none failed a check.
- By reading only: the bounds on a relay's sparse queues and timers, the eviction of trunks by a stolen token, and spoiled copies of a datagram to a client.

## Tests that were replaced or changed

| test | as strict as before? |
| --- | --- |
| The lie "wrong symbol tags", for "wrong frames in data packets" | Yes. Data packets have no frames now, and "wrong heartbeats and reports" alters every control packet. The new lie attacks the bytes on which a source's tag now rests. |
| The lie "data dropped but for one packet in each tick", for "data without frames dropped" | Yes. The old lie let through about one data packet in each tick too, and its literal form would now repeat "all data dropped". The new one shares its one packet between both directions, but these tests send data only one way. |
| `is_end_to_end` in `program/restarts.rs` | Yes. It holds the same three kinds, and the test still waits for 150 datagrams, so a filter that matched nothing would fail. |
| Ids that are 32 apart in `program/pools.rs` | Yes for what it tested: consecutive ids would all choose one relay. But it therefore has no shared trunk, so no test there drains a relay or rotates a secret under one. |
| 424 for 428 in `testing/parsers.rs` | Yes. It is the exact value at an MTU of 576, and a record's head adds four bytes. |
| The `drop_in_place` filter in `package.sh` | Slightly weaker, and sound. Test code that left only a destructor in the program would pass, but any that can run has other symbols. |
| `control_packets_share_a_datagram…` in `adversity/streams.rs` | **No.** The ratio is the same, but the longest message fell from 1,000 to 900 bytes. The test is true to the new rule, that shared datagrams stay within 1,232 bytes. The old behaviour for 900 to 1,000 bytes is given up, and is not tested. |
| `hawser/tests/many_peers.rs` | It is new, so it replaces nothing. It proves the limit on descriptors, and that each of 24,000 streams reaches the right peer. It proves nothing about load or loss: 200 peers are busy at a time, and it sends until one message arrives. |
