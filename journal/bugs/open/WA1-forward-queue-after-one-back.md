# WA1. A forward queue just after a short one back brings needless `late`

Status: open. It is a regression of 66cbb732

**Found by** the outside test of the last fixes of the clock and the gateways (a model).

**How it shows.** There is no pause. A queue of 20 ms stands on the way back for 0.12 s, and then one of 15 ms forward for 0.2 s, four times. With a steady latency of 50 ms, 64 to 85 of 700 messages are named, in 6 runs of 6. The build before names none, and c538f867 up to 23.

**Cause,** by reading. `mirrored_step` in `clock/queues.rs` no longer forgives every dip of under 200 ms. A masked pause of the receiver and a plain one of the sender give these same samples.

**Fix.** None was tried. The change stays, since the bound left that pause silently late, which is worse.

**Test.** Its script is expected to fail.
