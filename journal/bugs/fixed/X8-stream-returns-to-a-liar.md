# X8. In heavy loss, a stream may briefly use a lying relay again

Status: fixed

**How it shows.** Every path loses 10% in fades of 20 ms, and one relay of a pool of two lies. From a second later, the stream should send it nothing for 20 s.
On 2 of 17 [seeds](../../decisions/seeds.md), in one of eight cases each, the liar got 423 and 481 datagrams. It dropped all data in one, and sent false equations in the other. No wrong byte was delivered.

**Cause.** A fade at the honest relay got it blamed too, and the liar's back-off then ended first. [Two changes](../../decisions/sick-relays.md#what-failed) made that rarer. But a relay that had sent false equations still had the 30 s of any suspect, so a longer fade brought it back.

**Fix.** The relay that is in use when a quarantine begins is kept out for five minutes or more, as a sick one is.

**Cost.** None was seen. A relay that only drops data proves nothing, and is tried again if the others fail for 700 ms.

**Tests.** In `a_proved_liar_stays_behind_a_relay_that_has_only_faded` the liar got 652 datagrams before the fix, and gets none now.
`a_stream_leaves_a_liar_for_an_honest_relay_of_the_same_pool` has lost its ceiling, and allows none on any seed. Just before this fix, it already passed with 24 seeds, 8811 among them.
