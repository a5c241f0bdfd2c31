# X8. In heavy loss, a stream may briefly use a lying relay again

Status: open

**How it shows.** Every path loses 10% in fades of 20 ms, and one relay of a pool of two lies. From a second later, the stream should send it nothing for 20 s.
On 2 of 17 [seeds](../../decisions/seeds.md), in one of eight cases each, the liar got 423 and 481 datagrams. It dropped all data in one, and sent false equations in the other. No wrong byte was delivered.

**Cause.** A fade at the honest relay got it blamed too, and the liar's back-off then ended first. [Two changes](../../decisions/sick-relays.md#what-failed) make that rarer, and the eight seeds now show none. 64 have not been played.

**Test.** `liars::a_stream_leaves_a_liar_for_an_honest_relay_of_the_same_pool` has a ceiling. Seed 8811 shows it, so play `HAWSER_SEEDS=12`.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| All paths lose 10%, and one relay of a pool lies | A stream can still send it a few hundred packets after the first second | Remove that relay |
