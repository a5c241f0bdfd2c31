# The receiver works on runs

## The problem

Each source and repair walked alone from the fair queue to the decoder, with a reading of the clock after it, and then caused a visit of its connection, even if it was a copy.
Each source was decrypted twice: once to authenticate it, and once to deliver it. A message took 10.7 µs at a centre that receives, with 21 readings of the clock.

## The design

- The endpoint gathers up to 32 sources and repairs of one connection from the datagrams of a batch. They share one look-up of the trunk, the connection, the stream and the budget, and one reading of the clock.
  A run stops after 25 µs of counted work, so a costly peer is deferred as before.
- The hop sees one run in a tick, and not each record. Every record still has both its tags checked, and every copy is compared with the symbol.
- A connection is served only if a run or a control packet has brought news.
- A source that is next in order keeps its text until the end of the turn, in a buffer that the thread's streams share. One behind a hole, or of a stream with a steady latency, is decrypted again in its turn,
  since its text would double the memory.
- A stream's symbols lie in a ring of blocks of eight, in the order in which they came.
- One reading of the clock serves for all of a visit's deliveries. The adapters read it again when they hand them over.

## The figures

64 cranes of `250-cranes-video-up` on ten cores, with the fibre cut after 3 s, in µs a message at the receiver. The machine's other cores were full, and each row is one run. So the rows are good to about a fifth:
a4f87b33 gave 8.0 in another run. The profiles' shares are steadier, and give each change's own gain.

| | µs | of which this change, by the profile |
| --- | --- | --- |
| 944c5091, with UDP gateways | 10.7 | |
| with rings, longer turns, and runs | 6.8 | one decryption 0.7; fewer clock readings 0.55; fewer visits and look-ups 0.3 |
| and AEGIS, and fetching a run's state and symbols ahead | 6.2 | none: the cipher explains all of it |
| and no visit for a control packet with no news | 5.5 | not told from the noise |

With hop receipts and the sender's lanes, and by turns with a4f87b33 and its UDP gateways, one pair each: 6.2 against 9.6 µs (0.64) when the cranes send, and 7.6 against 11.1 (0.69) when the centre sends.
At the full 250 cranes on a quiet machine, when the centre sends, the receivers of dd0ef602 took 11.3 µs with rings and 12.5 with UDP gateways, against 13.8: 0.82 and 0.91.
**The bars of 0.35 and 0.45 are not met.** With UDP gateways, single pairs gave 0.85 and 0.93. A message takes 2.3 readings of the clock at a crane, and the memory is the same or less.
The receiver's instructions of logic are about 8,000 in the simulator, whose runs are of one or two records, against a bar of 4,000. The code grew by about 400 lines.
At 100 messages of 64 bytes a second, a message took 65 µs: a third each for the kernel, for the control plane, and for the rest. Runs do nothing for that.

## Where the time goes

From the profile of the third row, in ns a message. The roofline is 1,800 in all.

| | now | floor | what is left |
| --- | --- | --- | --- |
| kernel | 1,100 | 700 | 400 are sleeps, and wake-ups of the application |
| ciphers and tags | 820 | 400 | two passes to open a source, one for a repair, and two calls of SipHash for each record |
| copies, and waiting for their memory | 850 | 400 | the symbol's place in its ring, the symbol for a copy, and the application's ring are all cold |
| logic for runs and deliveries | 1,950 | 300 | about half is misses: a run has five records, and reaches its stream through five pointers |
| control plane | 900 | | 190 are the clock's second check |
| adapter; clocks | 400; 110 | | |

## What failed, or was not built

| idea | what happened |
| --- | --- |
| Fetching ahead hides the misses | The comparison fell from 220 to 70 ns, but the fetches themselves took 180, and the sum stayed. Walks of the page tables may be why. It is in "Take sources and repairs in runs, and decrypt each once" (1682c154), and was then removed |
| A connection whose timer is due can wait for the timers, if its report had no news | A full sender then fed its paths too seldom, and 8 to 19 of 57 streams were whole, against 27. It is now served with those that had input |
| Blocks as long as eight of their first symbol | With mixed lengths a warm stream went on allocating. They now follow the longest symbol |
| A keyed hash of each symbol, so that a copy needs no cold read | Not built. With the tag's cipher it would cost as much as it saves (calculated), and a cheaper one saves 2% for one more primitive |
| Flat lanes for each thread, apart from `Session` and `Path` | Not built, for want of time. It is the next step: it would remove three of the five pointers |
