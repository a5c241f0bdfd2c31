# Settings by peer, and connections in the runtime

**The problem.** In 0.1 every stream stated its own id, keys, paths and tokens. Connections share all of those, so the file, the library
and the workers had to follow. The aim was at most 50 lines for a crane with six streams and three pooled paths.

## The file

| choice | instead of | why |
| --- | --- | --- |
| `send` and `receive` lists, one line for each stream | a `[[peer.stream]]` table with a `direction` | A table takes five lines or more, so six streams alone would take 30. Two lists also let the parser refuse a sender's key on a receive stream |
| a stream is named by peer and name | names that are unique in the file | The name is what matches the two ends, so every crane has a `video` |
| one name space for both directions of a peer | one for each, as the protocol allows | Logs, metrics and `remove_stream` then need no direction |
| `frame_id`, by default the peer's id | a new frame header | Two streams of one peer can share a gateway, and applications keep their parsers |
| builders that fill in the file's entries | builders with checks of their own | There is one set of checks and messages. A test compares a builder's result with a file's |
| C structures in which zero is the default | a handle and a function for each key | Five new functions in place of about 25. The cost is a new soname when a field is added |

## The workers

- **A connection takes the messages of all its streams before it transmits.** If it transmitted after each stream, as 0.1 did, the
  order of the poller's list could give the paths to a low priority first.
- **That transmission delivers nothing.** It is outside the connection's [time slice](isolation.md), and the peer decides what decoding
  costs. Decoding and delivery stay inside the slice.
- **An idle worker still polls every 10 ms.** After a step of the wall clock, a message is dated to the start of the last wait that found its socket
  empty. 0.1's ticks of 20 ms kept that recent. An idle connection has no such ticks, and with only the maintenance timer of 50 ms a message would look 50 to 100 ms
  old. The test that steps a real clock could not see this, because its deadline is 2 s. `an_idle_worker_can_date_a_message_well_within_the_default_deadline` fails without the poll.

## An idle connection, measured

The files of `hawser init` on loopback, with `keep_alive` set at both ends: three paths with one relay each. The rate is the sender's `hawser_datagrams_total`, in
and out, over 25 s. Then the receiver was killed. A debug build on a busy machine; three runs for the last column.

| `keep_alive` | datagrams a second | from the kill to `link_down` |
| --- | --- | --- |
| 20 ms | 358.8 | 89, 96, 117 ms |
| 100 ms | 72.0 | 245, 269, 264 ms |
| 250 ms | 28.8 | 400, 173, 380 ms |
| 1 s | 7.2 | 598, 630, 595 ms |
| 5 s | 1.44 | 3,135, 3,125, 3,120 ms |

**A wrong guess.** The bound was first written as `keep_alive` + RTT + 150 ms: 50 ms until a packet is overdue, and 100 ms of silence. Two runs at 100 ms
exceeded it, because the silence is checked only at a tick. The documented bound has 170 ms.
