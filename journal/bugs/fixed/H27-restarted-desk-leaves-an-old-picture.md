# H27. A desk that restarts can leave its player with an old picture

Status: fixed

**How it showed.** A desk with `rtp = true` joins its cranes into one RTP source, because a browser behind MediaMTX ignored a new source in 32 of 32 changes.
That state was only in memory. After a restart of the desk the source jumped, so a player kept its last picture, which could be another crane's.

**Fix.** The source is [kept in the state directory](../../decisions/rtp.md#across-a-desks-restart), and begins from the player's address and the wall clock.

**Tests.** `a_player_sees_one_source_that_goes_forwards_across_the_restarts_of_its_desk` and `a_restart_at_any_packet_looks_like_a_loss_to_the_player`.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A desk with `rtp = true` boots without its state directory, and its player runs on | MediaMTX follows. GStreamer and ffmpeg keep the last crane's picture for seconds or minutes | Keep that directory on a volume, or restart the player with the desk |
