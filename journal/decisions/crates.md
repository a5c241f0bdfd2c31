# Five crates for the protocol

## The problem

At a4f87b33 the whole protocol was one crate of over 36,000 lines, with its tests. The scheduler, the trunks, the hand-over and the
control of overload were all to be redesigned. Nothing kept one from importing another, and each change rebuilt all of them.

## The layout

It landed in cde957de. Each crate may use those above it in this table.

| crate | has | lines, with tests |
| --- | --- | --- |
| `hawser-wire` | packet formats, keys, replay protection, time, the outbox, shared types | 3,600 |
| `hawser-schedule` | path estimates, congestion control, the allocation, interleaving | 5,700 |
| `hawser-trunk` | trunks, pools, the relay, the fair queue | 7,200 |
| `hawser-proto` | connections, streams, the handshake, the clock bound, the hand-over | 17,000 |
| `hawser-worker` | the endpoint: turns, timers and overload | 3,400 |

`hawser-proto` re-exports the lower crates' types that drivers use. The other choice was for each driver to depend on all five. That
would have changed imports in some 200 files, and opened the parsers and the estimators to every driver.

## What resisted

Files were moved, not redesigned. So these are not where their subject suggests:

- **`Path`** holds a session's keys and sends into a trunk. It stays in `hawser-proto`, with what reads or extends it: the queue limit, and the streams' sharing, fair queue and target rate.
- **`PathQueue`** takes its symbols from the encoding window, which seals them. It stays too. It has since become [a lane](lanes.md), which needs only labels.
- **A connection's budgets, pausing and unread packets** use its private fields. The worker calls them through `Connection` and `hawser_proto::for_worker`.
- **A relay's turn and overload** are parts of `Relay`, so they are in `hawser-trunk`. The fair queue, which the worker shares, is there with them. The relay's recoding needs interleaving, so that crate depends on `hawser-schedule`.

## What it cost

- Items that were private to the crate are now public. On types that applications see, they are hidden from the documentation.
- The inner modules of the three lowest crates allow `missing_docs`. About 300 of their items have no comment, as before.
- The tests of two whole ends need an endpoint, so they are in `hawser-worker`. They look into a connection through `connection/probes.rs`, behind the feature `testing`.
- The `tracing` events of trunks and of overload have the targets `hawser_trunk` and `hawser_worker`.

## The check

`hawser sim --json` gave the same bytes as a4f87b33 on 47 scenario files, apart from the measured `sim_cpu_us_per_packet`. They were every sixth file under
`hawser-sim/tests`, and those that model a thread; three more were left out, since a4f87b33 gave no report in 4 s. There are 255 unit tests before and after: 254 pass, and one is ignored as before.

Calls between crates might have slowed the test build, which has no link-time optimisation. One stream of `everyday.toml` took 12.4 to 13.9 µs for each packet,
and 11.9 to 17.7 before, in four runs each on a busy machine. So no cost shows above that noise. The release build, which has it, was not timed.
