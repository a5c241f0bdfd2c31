# CC3. A camera's quick restart froze the desk's player

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** A new SSRC came 100 ms after the old one's last packet. ffmpeg showed no further picture, not even of the desk's next crane.

**Cause.** Until the old source had been silent for 200 ms, the new one passed untranslated, and the player followed its numbers.

**Fix.** Such packets are numbered losses.

**Cost.** A desk passes only one source of each payload type.

**Test.** `another_crane_or_a_restarted_camera_goes_on_where_the_last_stopped` checks the rule, and the finder's script the player.
