# The way up to 4,000 cranes

The figures are in [`docs/scale.md`](../docs/scale.md). The whole port at full size across machines was not reached.

## Why nothing coordinates

A coordinator would have four jobs. Each is done by those that it concerns, from what they already know.

- **Placing a stream.** Both ends sort the pool by a hash of the stream's id and each relay's name, and so agree without asking. Adding or removing
  a relay moves only the streams for which it comes first.
- **Failing over.** Each end stays joined to a spare, and the sender leaves a relay that has been silent for 130 ms. A dead relay's streams
  have different second choices, so they spread over the pool. No coordinator could notice sooner than the stream itself does.
- **Balancing.** A full relay refuses, and the stream tries the next. Short of that, the spread is the hash's. With 4,000 streams on 17 relays the
  fullest carried 7 to 16% more than the median; with 400, 23 to 29% more.
- **Admitting.** An end carries a pass that a relay checks with the pool's secret, so a relay has no list of cranes and nothing to recover after a crash.

So a stream's work does not depend on how many others there are. 4,000 cost 7% less for each crane than 400 did, and when a third of them
restarted together, on an overloaded network, the last was back in 0.89 s. No coordinator was built to compare. The price is that pools are
only as even as the hash and the limits make them, and that a centre's machine is replaced by an operator.

## What broke

**The network, first.** On 27 machines the misses followed the stalled probes, from 0.04% at 72 cranes to 29% at 216, with cores to spare. At 153 and
216 the judge also found losses reported over 100 ms late "though a path worked". It knows only the emulated paths, and probes were taking a second.
The check was left as strict as it was, and those runs count as failed.

**Getting machines.** The plan was 255, with the scenario's 32 relays in each pool. They were not to be had. Of the 150 that were, eight had
broken links and were left out, after one had spoiled a run of 40. That left 400 cranes at 8.9 for each crane's machine, just over the 8 that had passed.

**400 failed**, and was not run again. The first guess was stolen time, since one machine lost 28%. That was wrong: leaving out the machines that
lost over 5% leaves the misses at 0.21%. Three crane machines lost nearly everything at 42.1 s and again at 54.3 s, for under a second, all together.
They share no process but the pools, which the other cranes used unharmed; their emulators kept time; and their probes, which bypass the transport, were slow to many peers.
That points at the network. It is not proved, because the lab keeps only each pair's slowest probe and not its time. It should keep both.

**Small packets are not a small load.** We expected a twentieth of the messages to be about a twentieth of the datagrams. At 100 messages a second a
stream still sent its relays about 630 datagrams a second, a ninth of a full crane's, and at 40 about 510. Heartbeats, reports and the repairs that
a slow stream needs set a floor. So 4,000 slow streams overloaded the network as 400 full ones had not, and going from 100 to 40 saved only 11% of the
processor time. That floor is the thing to lower if a port has many quiet streams.

**The lab made a path too quick.** One run of 24 cranes raised twelve `min_delay_contradicted` alarms. The lab takes 40% of the quickest round trip out of
each hop, and did so from the very first probe, which may be slow. It now waits for sixteen. That was inferred and not reproduced, and one alarm came
in the nine runs since, so it may not be the whole cause.

**96 relay processes on four cores** put the emulator up to 97 ms behind, and two of three trials of a group failed. The groups were given pools of two.

## Not tried

A full-size machine's worth of cranes on one machine, across a network; pools of 32 on real machines; `max_streams` at this scale; and anything longer than a minute.
