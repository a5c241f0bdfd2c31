# Status

The work on 0.3 began at a4f87b33. **Hawser is not ready for a port.** [49 bugs are open](bugs/open), 11 [cannot be mended](bugs/limits), and 125 are fixed.

In place: control only by a take since the boot, the clock's second check, receipts at gateways, AES-GCM-SIV (wire version 4, free to change until the release), MTU probes,
paced recovery, five protocol crates with one turn, tests over eight seeds, one system rig and a shorter manual. The source has grown, where the aim was to shrink it.

## First: the wrong answers that are left

| bug | what |
| --- | --- |
| H24 | a take that is not confirmed can act twice, and undo a newer one |
| H21 | a service undoes a release that a run by hand has confirmed |
| N18 | several hidden pauses of both ends leave messages silently late |
| H22, H23, D14 | a gateway's message can lack its number, or its line |
| N20 | needless `late` reports on busy threads are [over the aim](runs/cost-of-right-answers.md). Kernel stamps (72ff42a1) are a lead |
| no file yet | Overlapping `late` ranges may count twice |

## What has got worse

- X10: an outsider can withhold only whole symbols. S9: a very thin last path reports half as many again of its losses late.
- The ceilings of S9, T33 and O9 were loosened after they had failed. [The reasons](decisions/seeds.md) have the numbers.
- [Other checks](runs/cost-of-right-answers.md) are weaker too. The flapping in the first model of `rush.rs` needs a bug file and a test.
- After an outage a takeover waits longer, and a take of over 16 cranes can last over 3 s.

## Not done

- The new data plane, receipts at relays, placement, sick machines, spares, overload, the planner, desks, the API, incidents and the survey have not begun.
- A shift of the random numbers can still break a test. All seeds share one phase of the start, and many tests have one seed. `busy-host` passes only on the mean.
- The test build is not halved. Only the clock has the field's words. The manual has 297 KB, where the aim is 235, and its tables of misses are older than 0.2.0.
- `tests/system` has 10,000 lines, with its proxies and record in both Rust and Python. `.ci/run` takes about 19 minutes, most of it for `folders.rs`.
- Not tried: over 1,024 neighbours, the effect of the units' CPU weight, and hostile Acks and Parts in the fuzzers. Routes with a socket's own values, `tunnel_loop` and a relay's `send_fails` have no test.
- A gateway with no frames on loopback still asks netlink for its reader's room, on the worker.
- The stored files in the tests are of 0.2.0. Those of 2b92335 were opened once, outside the tests.

## Tests to watch

`endpoints_hold_many_peers…` and `wide_repairs_do_not_stop_a_neighbour_at_a_centre` fail at a load of over 100, as in 0.2.0. So CI has not passed on a busy machine.
