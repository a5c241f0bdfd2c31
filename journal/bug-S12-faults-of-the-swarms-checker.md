# S12. The swarm's checker fails runs that keep the promises, and its excuses hide bugs

Status: open

**How it shows.** 30 of 136,000 fresh runs fail. Some failures are the checker's own:

- 402365081: a standby is killed just as it takes over, and two takeovers of under 300 ms count as one stall (`checker/rivals.rs`).
- 420001859 and 770133466 have round trips of 84 and 147 ms, which is O10.
- 91699914: with 96 ms of jitter a trunk takes two cookies to open, and the time to join leaves jitter out (`checker/availability.rs`).

**Cause.** Besides those, these excuses in `hawser-sim` hide bugs. None was found in the checks of bytes, order, numbers, lateness or epochs.

| what is forgiven, or never drawn | what it hides |
| --- | --- |
| A path counts only with three times the stream's rate | probably S1; no stall is ever timed on the port's own radios |
| The good path has bursts of at most 2 packets, and lost handshakes raise the limit | S6 |
| The good path's rate is always true | S7 |
| Any `degrade` after the start, `copies` on a slow hop, and one path with fades excuse late reports | S8 |
| `as_if_alone` leaves out every fault | the swarm does not test the 99.9% at a cut at all |

**Lead.** Take the kill for an outage, and add the jitter to the time to join. Remove each excuse together with the fix of the bug that it hides. It has not been tried.
Other excuses were removed for 365 to 2,076 runs each, and were not needed: a fault of one relay for its whole pool, a mild `degrade`, and that a bulk stream need not resume.

**Tests,** expected to fail: `open/S12-*`.

The figures are of 2b92335. `open/` is in `crates/hawser-sim/tests/`.
