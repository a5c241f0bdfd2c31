# FD5. A desk's player went on with the old crane's picture

Status: fixed

Found by an outside test of 0.3.0 (a model).

**How it showed.** The cameras ignored requests for keyframes. After a change of crane, a player that waits for a keyframe after a loss put out 89 to 99 new pictures of the old crane, over 3 s.

**Cause.** The splice numbered on with no gap, so the player saw no loss, and decoded the new crane's differences onto the old picture.

**Fix.** Each new translation leaves one number out: at a new epoch, a camera's restart, or a jump. A player may ask for that number, and the camera would then send its packet from before the change. So the packet that would fill the gap is left out, as a numbered loss.

**Not chosen.** To hold packets back until a keyframe would serve every player. But the desk knows no codec, and a camera with intra refresh sends none. So a player that decodes through losses, as ffmpeg does, still draws on the old picture until the next keyframe, and the manual says so.

**Tests.** `a_player_sees_a_loss_at_a_change_of_crane` failed before the fix. `no_packet_that_is_late_or_sent_again_fills_the_gap_at_a_change` came with it. The splice's other tests expect one more number at each change.
