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
| `crane/after-silence` | 99.996% on time |
| `crane/three-streams`: video, and the two urgent streams | 99.95%, 99.994% |
| three floods of one priority on 45 Mbit/s | 13.1, 13.1 and 12.6 Mbit/s |

## Against 0.1.0
FIGURES

## What we got wrong
- **Even sharing collapsed at first**, to 2% of the link. A stream below its share has an empty queue, so the others did not count its turns. They
  admitted messages that left 3 ms late, and sent them anyway, so that every message was late. Now a late source is dropped if a timely one waits behind it.
- **An idle peer's packet was overdue from its last copy**, on the slowest path. That added 41 ms to noticing a death.
- **The larger reports and the stream byte cost 0.01 of wire ratio.** Control frames that ride in data packets win back less than half of that. The repairs that count as
  cheap went from 0.5 to 0.485 for each symbol to pay for it. At 0.45, `long-fades` missed 0.062% and not 0.053%.
