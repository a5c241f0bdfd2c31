# F1. The GStreamer test raced the example's next shower

Status: fixed

**How it showed.** `x264_follows_the_radios_and_every_loss_is_a_discontinuity` waits up to 30 s for the encoder's full rate. The example's next shower comes after 10 s.
The test was not seen to fail, but a real run needs 9.2 s. In virtual time the rate needs 8.4 to 12.8 s, and over 10 s on 5 of 20 seeds.

**Cause.** The test was wrong. It is about one shower, but a run that missed the gap got a second one. It then had one more gap before its timeout.

**Fix.** The real test plays one shower, with the same limits. That the rate is usually back before the next shower is now asserted in virtual time:
`adversity/video.rs` demands a median under 10 s, beside its limit of 20 s for every seed.

**Cost.** None.

## The attack

**Second reading.** The limits and the assertions are the same, and the first shower is unchanged. The old test could also pass in the gap after a second shower, so it never held the 10 s that the virtual test now
asserts. It is as strict. Neither test was run for this.
