# Status

The work on 0.3 began at a4f87b33. **Hawser is not ready for a port.** [43 bugs are open](bugs/open), 11 [cannot be mended](bugs/limits), and 133 are fixed.

In place: the mended hand-over, lanes at the sender and runs at the receiver, turns by slack, AEGIS (wire version 4, free to change until the release), rings, hop receipts,
moves between an endpoint's threads, sick relays, spares, and the HTTP API. The source has grown from 101,000 to 116,000 lines, where the aim was to shrink it.

## First: the wrong answers that are left

| bug | what |
| --- | --- |
| N18 | hidden pauses of both ends in turn, while a route becomes shorter, leave messages about 1 ms silently late |
| N20 | needless `late` reports: 0.1 to 0.2% at 250 cranes, where the aim is 0.002% |
| no file yet, by reading | A tunnel's memory of TCP connections misses a run of another file with the same key. A ring's program that has ended is told of no later correction of the clock. `hawser drain` drains a machine's console if its relay does not answer |
| no file yet, by reading | An allowed user of the rings can flood its session, or keep descriptors in flight and so block others |

## The data plane: no bar of processor time is met

| at 250 cranes, as a ratio to a4f87b33 | now | bar |
| --- | --- | --- |
| all roles, with rings; with UDP gateways | 0.83; 0.90 | 0.50; 0.62 |
| the centre, sending; receiving | 0.73; 0.82 | 0.45; 0.35 |
| short messages | 0.75 | 0.4 |
| no trunks, 128 cranes | 0.90 | 0.62 |
| relays at the edge | 0.96 | 0.58 |
| cranes that pass on 32 cores | under 250 | 400; 500 |

[The runs](runs/data-plane.md) have every figure. The gain at 64 cranes is much larger, so judge each next change at full size. Not built: flat lanes for each thread, and timers that wait for a frame.

## What has got worse

- A relay adds up to 2 ms, and the median delay may be over the 1.5 ms more that are allowed. Memory for each crane rose by 2 to 7%.
- The service is 16 MB in place of 10. The endpoint's unit has lost `PrivateUsers`. An overloaded host may log without limit for its unframed receivers.
- The cipher's SIV mode is our own composition, and has had no outside analysis.
- X10: an outsider can withhold only whole symbols. The ceilings of T33 and O9 [were loosened](decisions/seeds.md) after they had failed, and [other checks](runs/cost-of-right-answers.md) are weaker too.
- After an outage a takeover waits longer, and a take of over 16 cranes can last over 3 s.

## Not done

- Placement on relays and their threads. Connections that listen, or have a tunnel or a two-way stream, do not move. Under forced moves a centre's memory rose from 46 to 58 MiB in 105 s, which was not traced.
- Overload, the one planner, metered paths, desks, RTP gateways, incidents and the survey. `fades` misses 0.024 to 0.039% on real processes, where the bar is 0.02%. No metric shows hop receipts.
- Not run on the new data plane: 2,000 port days, `compare-scenarios`, `--veth`, the timed outside check, and lying relays on real processes. The model checker does not cover `take --if-free`.
- A shift of the random numbers can still break a test. All seeds share one phase of the start, and many tests have one seed.
- The test build is not halved. Only the clock has the field's words. The manual has 316 KB, where the aim is 235, and most of its tables of misses are older than 0.2.0.
- `tests/system` has 10,000 lines, with its proxies and record in both Rust and Python.
- Not tried: over 1,024 neighbours, the effect of the units' CPU weight, and hostile Acks and Parts in the fuzzers. Routes with a socket's own values, `tunnel_loop` and a relay's `send_fails` have no test.
- The stored files in the tests are of 0.2.0. Those of 2b92335 were opened once, outside the tests.

## Tests to watch

`endpoints_hold_many_peers…`, `wide_repairs_do_not_stop_a_neighbour_at_a_centre` and several cases of `tests/system` fail at a load of over 100. So CI has not passed on a busy machine.
