# H27. A desk that restarts can leave its player with an old picture

Status: open for a desk that loses both its disk and its memory

**How it showed.** A desk with `rtp = true` joins its cranes into one RTP source, because a browser behind MediaMTX ignored a new source in 32 of 32 changes.
That state was only in memory. After a restart of the desk the source jumped, so a player kept its last picture, which could be another crane's.

**Fix.** The source is [kept in the state directory](../../decisions/rtp.md#across-a-desks-restart), and begins from the player's address and the wall clock.

**Tests.** `a_player_sees_one_source_that_goes_forwards_across_the_restarts_of_its_desk` and `a_restart_at_any_packet_looks_like_a_loss_to_the_player`.

## A desk that loses both its disk and its memory

Its UDP port now follows from the player's address too: `a_desk_that_has_lost_its_disk_and_its_memory_sends_from_the_same_port`. So only the numbers jump.
A script gave real players such a source, with the numbers set back by eight amounts from 50 to 64,000. The table says how often they showed the new picture within 5 s.

| | GStreamer's `rtpbin` | ffmpeg |
| --- | --- | --- |
| the same port, as now | 8 of 8, in 0.2 s, or 2.2 s if only 50 back | 0 of 2 that were behind |
| and first six packets of padding, which lead once round all numbers | 7 of 8 | 4 of 8 |
| the same, with 150 ms between their pairs | 1 of 2 | 2 of 2 |

**What is left.** ffmpeg drops every number that is behind, so in half of such cases it keeps the last crane's picture for up to 32,768 packets. The padding was not built, since it can stop GStreamer. Expected failure: `a_desk_that_has_lost_its_disk_and_its_memory_sends_no_number_that_is_behind`.

Another attempt was to go on from the highest number in the player's RTCP report. But ffmpeg 5.1, reading an SDP file, sent no packet at all while it got 2,426 in 11 s.

**Why the desk alone cannot mend it.** Take two runs that end at the same time, one after 32,768 more packets than the other. The desk then starts in the same state, and any first number is behind in one of them.
So it must send padding that leads round all numbers, or another machine must keep the number. Its hosts could, from its notes. That was not built.

**The default.** Three fixes have failed, and the case needs a desk that loses disk and memory under a running ffmpeg. So a start with no saved source now logs that its players must be restarted. `a_desk_that_has_lost_its_disk_and_its_memory_sends_from_the_same_port` demands that line.

[The manual](../../../docs/limits.md#known-issues) lists it.
