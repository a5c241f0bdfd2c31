# RTP at a gateway

**The problem.** After a take, packets came within 76 ms, but the first picture waited for the camera's next keyframe. RTCP had no way through,
its port could be another stream's, and a dead camera's stream was `ok`.

**The options.** Only the last was built.

1. A control frame that asks for a keyframe. It needs a new event in four languages, and still carries no RTCP.
2. A `two_way` entry for the second port. It adds two streams for each camera. Its flows end with each epoch, so the camera would be unknown just when it must be asked.
3. One stream back, `NAME.rtcp`, with the camera's own RTCP among its RTP (RFC 5761). The protocol does not change, and whoever forwards the video forwards its reports.
   An empty message asks for a keyframe, so a switchboard needs to know nothing of RTP. The camera's gateway knows the SSRC, and is the one place that can space all viewers' requests.

At a new epoch the camera's gateway asks by itself, which saves the round trip that a request from the player would need.

**Measured** from the start of `hawser take` to the first decoded keyframe, in ms. The camera is that of `docs/cameras.md`: 30 frames a second, and a keyframe every 2 s.
There is one direct path, on a busy machine.

| camera | one-way delay | takes | median | range |
| --- | --- | --- | --- | --- |
| GStreamer, without `rtp` | 8 ms | 10 | 1,070 | 440 to 1,899 |
| GStreamer | 8 ms | 20 | 68 | 48 to 85 |
| GStreamer | 25 ms | 20 | 132 | 115 to 148 |
| ffmpeg, which ignores requests | 8 ms | 8 | 1,655 | 654 to 2,026 |

The added stream costs no more than the noise. In three runs of 6 s on [the small terminal](small-terminal.md), the twelve cranes took 1.8 to 2.4 s of processor time with `rtp` and 2.1 to 2.5 s without.

**Set aside on paper.**

- *To guess the camera's RTCP port* as its RTP's plus one. GStreamer sends from any free port, so the guess could reach another program on a crane.
- *To ask for a keyframe after each loss.* The usual cause of a loss is a keyframe that was too large, so that would feed itself. A player may still ask.
- *To count RTCP that finds nothing listening as lost.* A plain `udpsrc` has only one port, and would raise `no_listener` every five seconds.

**Silence** is found at the gateway, with one flag for each message, since only the gateway can tell a frozen camera's RTCP from its pictures.
A receiver counts only while it hears its peer, so that a cut is `down` and not `silent` too.

## Across a desk's restart

[The splice](small-terminal.md) was only in memory, so after a restart a player met a new source, and kept the old crane's picture.
On the small terminal, a desk was killed and given another crane eight times. The table says how often its player showed that crane within 4 s of the command.

| the desk goes on with | Chromium 156 behind MediaMTX 1.17.1 | ffmpeg | GStreamer's `rtpbin` |
| --- | --- | --- | --- |
| the new camera's own source, as before | 1 | 3 | 0 |
| an SSRC from the player's address, and timestamps from the wall clock | 8 | 0 | 0 or 1 |
| the saved source, with a number that is up to 2,900 ahead | 8 | 8 | 1 |
| **and the saved UDP port** | **8, in 83 to 277 ms** | **8, in 148 to 271 ms** | **8, in 71 to 300 ms** |

The second row is what remains when the state directory is lost. I had hoped that it would do, with no file. But no clock gives a 16-bit number that is always ahead, and ffmpeg drops all that is behind.
I had also not thought of the port: `rtpbin` takes a known SSRC from another port for a collision. A gap of any size in the numbers does not trouble it.

A thread saves a number that is ahead, once in 1,450 packets. Not built: shared memory, which would be exact but is lost at a boot, while the player may be on another host;
and a mapped file, whose pages can make the worker wait for the disk. A disk that lags by more than those packets lets the numbers go back by the excess, so ffmpeg then waits for as many.
