# Trunk receipts: not sending the centre what it has

## The problem

A centre reads 2.8 records for each message, and all but one add nothing. While the fibre is up, a radio's copy reaches its relay 7 ms (5G) or 12 ms (microwave) after the centre could have said that it has that symbol.

**The most that it can give** was measured with no code. `--policy lean` sends 1.3 records fewer for each message. In `250-cranes-video-up` with 24 cranes and all paths up, two pairs of runs of 0.3.0 on busy cores, the relays took 7.5 and 7.0 µs in place of 9.0 and 8.9,
and the centre 9.0 and 8.2 in place of 9.3 and 8.8. A relay that skips must still read, so it can save only about half of that.

## The design

[The protocol](../../docs/protocol.md#hop-receipts) has the rules.

- **No visit writes a receipt.** A run with news appends eight bytes to its group's next receipt, and a turn sends that to the group's trunks.
- **A relay skips as it does on a radio:** one Skipped record for each packet, in the same turn. Its head has the sender's tag, so the centre believes no loss, delay or size that the sender has not written, and the estimates need no change.
- **Nothing waits,** so a cut costs no more: the receipts stop advancing, and the next copy passes.
- **A relay pays for its receipts,** with four skipped packets for each. Otherwise it gets one in 100 ms as a trial. So the quickest path's relay gets almost none, and neither does the microwave's after a cut.
- **The hop's rate stays known,** since the centre sends no receipt in the 0.7 s of each 8 in which senders test their radios.

In the simulator, with four cranes on one thread and all paths up, 5G's relay passes on 22% of its sender's packets, and the microwave's none. After a cut 5G's still skips 7 to 15%, and the microwave's nothing.

## What it gains

`250-cranes-both-ways` with 128 cranes and rings, three runs of 9 s by turns on an AMD EPYC virtual machine: 5acdc589; 1602dbf1. The second also has the open sums, which this scenario hardly uses. No run had a breach.

| | all paths up | the fibre cut after 2 s |
| --- | --- | --- |
| bytes to the centre, for each byte of messages | 2.80, 2.83, 2.80; 1.45, 1.48, 1.51 | 2.76 in all; 2.33, 2.40, 2.44 |
| the centre, µs a message | 6.79, 5.95, 5.63; 6.31, 5.62, 5.33 | 7.55, 6.23, 6.37; 6.67, 6.21, 6.02 |
| the relays | 7.90, 7.58, 7.58; 7.47, 7.28, 7.11 | 7.77, 7.20, 7.34; 7.24, 7.24, 7.23 |
| the cranes, which have not changed | 13.4, 11.7, 11.4; 12.5, 11.5, 11.0 | 13.6, 12.0, 12.3; 12.4, 12.2, 11.3 |
| missed of 2.07 million | 0, 0, 0; **1,444,** 0, 0 | 468, 262, 265; 219, 322, 191 |

The centre and the relays took about 0.95 of their time in each pair with all paths up. But the cranes took 0.94 to 0.99, so **the gain in time is only about 2%, and within the noise.** The gain in bytes is clear. It should save more time where the network does not keep runs together, which was not measured.
The 1,444 were not traced. Three pairs with 250 cranes were spoiled, since both builds missed up to 15%.

## Not built

| option | why not |
| --- | --- |
| One Skipped record for 10 ms of a connection | It would save visits too. But a path is suspect when a report is about 15 ms overdue, and its arrival times would be the relay's word. Reasoned |
| After a cut, hold the microwave's packets until a receipt decides | 5G's news of a symbol reaches that relay at the age of 42 to 45 ms, and it must send by 47. Every burst that needs the microwave would then be repaired with 3 ms to spare, where most have far more. Reasoned |
| Skip a repair whose sources the relay has just passed on itself | It needs no receipt. But a short Skipped record can overtake those sources in the trunk's packing, and a centre's full socket would lose both. Reasoned |

**So little is gained with the fibre cut, which is what a centre must be sized for.**

## A path that has long been cut

A crane sent about 100 lone datagrams a second into its cut fibre: 50 Initials, and 20 receipts that only measure the hop. The receipts are gone.
An Initial at only every third tick ("Send less into a path that has long been cut") failed as [every fifth](fewer-runs.md#what-failed) had: a relay that returned after 6 s had all its streams after 1.17 s, where a second is promised.
Probably a burst of 20 packets lasts longer when fewer are sent. It was taken back.
