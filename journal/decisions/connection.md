# One symmetric connection

**The problem.** 0.1's unit was one stream in one direction. A crane's streams each had their own handshake, and each believed that it had
the whole link. A command could not go before video. An idle stream sent 400 datagrams a second.

## The choices
| question | chosen | the other option, and why not |
| --- | --- | --- |
| Two kinds of end, or one? | One `Connection`. The roles decide only who starts the handshake and picks the relay. | Two of 0.1's streams, back to back, need two handshakes and two sets of control packets. |
| One code for all streams, or one for each? | One for each, with its own keys. | A repair across streams is as long as its longest symbol, and is useful only until the shortest deadline. |
| How do the ends agree on streams? | Open, Accept, Refuse and Stop frames, by name. | A list in the handshake would end every epoch when one stream is added. |
| How are streams scheduled? | The allocation runs for each stream, on the rate that higher priorities leave. Each path then serves packets by priority, and by start-time fair queueing within one. | Priority in the queue alone lets video plan repairs that can never leave. |
| Who decides that the link is idle? | Each end announces the time to its next control packet. | With a fixed interval, the first lost packet after a busy time looks like a dead peer. |

These were decided by argument. The other options were not built.

**The wire format** has room for the later work. Control frames have a type and a length, and unknown ones are skipped. Reports carry arrival times.
Relays recode for each stream, in both directions. Packet kinds are reserved for trunks.

## Waking up
After a silence, nothing recent is known of any path, and one may have been cut a moment ago. So waking makes every path suspect, and the
usual allocation for "no path is active" sends a copy on each. No special rule for the first message was needed.

An idle peer's silence proves nothing. It counts as dead only once it has been called and has had time to answer. A restarted end therefore asks the relay to
wake its peer, and resumes within 500 ms at any keep-alive interval. With no relay there is nobody to ask, and it takes the keep-alive interval and about 250 ms.

| in the simulator | |
| --- | --- |
| idle, three pooled paths, 1 or 20 streams | 36 datagrams a second at each end |
| the same at an end whose own link is cut, 5 s after the cut | 34; its peer sends and receives more |
| `crane/after-silence` | 99.996% on time |
| `crane/three-streams`: video, and the two urgent streams | 99.95%, 99.994% |
| three floods of one priority on 45 Mbit/s | 13.1, 13.1 and 12.6 Mbit/s |

## Against 0.1.0
In the simulator at 9e46716, on seeds 9,500 to 9,509, which were not used for tuning. A cell has the percentage missed, its standard error, and the wire
ratio. The last eight rows are `fibre-cut` with 8 streams for 20 s, and other cameras or losses.

| | 0.1.0 | now |
| --- | --- | --- |
| `fibre-cut` | 0.0021 ± 0.0002 (2.855) | 0.0026 ± 0.0004 (2.842) |
| `long-fades` | 0.0542 ± 0.0018 (2.923) | 0.0576 ± 0.0019 (2.849) |
| one camera at 30 frames/s, bursts | 0.0216 ± 0.0026 (2.513) | 0.0111 ± 0.0026 (2.539) |
| the same, fades of 5 ms | 0.2585 ± 0.0207 (2.750) | 0.1834 ± 0.0194 (2.759) |
| keyframes of six frames, bursts | 0.0016 ± 0.0004 (2.868) | 0.0031 ± 0.0007 (2.855) |
| the same, fades of 5 ms | 0.0204 ± 0.0018 (2.848) | 0.0201 ± 0.0018 (2.844) |
| two cameras at 30 frames/s, bursts | 0.0151 ± 0.0018 (2.874) | 0.0121 ± 0.0011 (2.872) |
| the same, fades of 5 ms | 0.0626 ± 0.0048 (2.839) | 0.0528 ± 0.0044 (2.843) |
| three cameras at 50 frames/s, bursts | 0.0047 ± 0.0006 (2.841) | 0.0050 ± 0.0007 (2.827) |
| the same, fades of 5 ms | 0.0285 ± 0.0019 (2.825) | 0.0288 ± 0.0021 (2.817) |

No row misses more by two standard errors. But `fibre-cut`, `long-fades` and the keyframes in bursts were a little higher on the tuning seeds too, so part of
that is probably real. Three rows cost more bytes, by 0.1 to 1%. Smaller control packets might remove both, and have not been tried.

On real processes at d05f021, every scenario of `promises/`, `faults/` and `frontier/` that 0.1.0 passed still passed, and so did `crane/three-streams` and
`crane/after-silence`. `fibre-cut` with 48 streams cost this much processor time, in µs for each message, in three alternating runs:

| | sender | relays | receiver |
| --- | --- | --- | --- |
| 0.1.0 | 26.5, 23.1, 24.3 | 32.1, 29.4, 30.5 | 23.4, 19.9, 21.4 |
| d05f021 | 24.6, 26.2, 24.9 | 29.5, 31.0, 29.8 | 23.1, 24.9, 23.6 |

**Slow streams cost more than before.** At 20 messages a second on one path, the wire ratio rose from 11.3 to 12.6, because control packets are longer. That
hurts [beside dead cranes](isolation.md#after-the-change-to-connections).

## What we got wrong
- **Even sharing collapsed at first**, to 2% of the link. A stream below its share has an empty queue, so the others did not count its turns. They
  admitted messages that left 3 ms late, and sent them anyway, so that every message was late. Now a late source is dropped if a timely one waits behind it.
- **An idle peer's packet was overdue from its last copy**, on the slowest path. That added 41 ms to noticing a death.
- **The larger reports and the stream byte cost 0.01 of wire ratio.** Control frames that ride in data packets win back less than half of that. The repairs that count as
  cheap went from 0.5 to 0.485 for each symbol to pay for it. At 0.45, `long-fades` missed 0.062% and not 0.053%.
