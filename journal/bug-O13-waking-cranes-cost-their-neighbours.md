# O13. Cranes that wake from a pause cost their neighbours messages

Status: open

**How it shows.** On real processes, in 4 of 5 runs of the outside check's case `blackouts`, two of eight cranes lost up to 70 ms of what they sent as the other six woke. The losses were numbered.

**Cause.** Not diagnosed. All processes shared one machine, so the six may simply have taken the processors.
Eight cranes were simulated with one thread at their centre, at one, three and six times the usual costs. The two that were not paused lost nothing of what they sent. At six times, one lost 392 of the messages that the centre sent.

**Lead.** Run that case with the waking cranes on other cores than the rest.

No test shows it: it did not happen in virtual time, and on real processes only in some runs.

The figures are of 2b92335.
