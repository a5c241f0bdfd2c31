# S3. A longer route is taken for a queue

Status: fixed

**How it shows.** A stream gets nothing for 540 to 720 ms on a path that has healed. With 3 ms of jitter, one urgent stream has 79% after the fault.

**Cause.** The step in delay keeps the state `Congested` (`connection/path/congestion.rs`), so the capacity stays at the fault's rate. Only 650 ms or more prove a longer route.

**Fix.** Ten congested intervals with the same extra delay and no loss are a longer route. With jitter no such proof comes, so there are two more rules:

- `connection/path/level.rs`. In the first 3 s of congestion, a full path whose least delay stays level is drained at once. If the delay is still level a round trip later, it becomes the base delay.
- `connection/path/trains.rs`. Congestion is also over if no queue stands, and two trains are three times as fast as the last queue's rate.

**Tests.** `found/S3-*`, which are the first cases, and the unit tests of the two files. `found/longer-route-with-jitter-seed-405040669.toml` passed by the luck of its seed.
Of 40 other seeds 33 failed, and now none does. Their main stream has 56% on time, faults included, in place of 28%. With only one of the two rules it has 47%.

**Cost.** A full path sends 30% less for about 100 ms when its queue is level.

**Tried.** A looser rule for a flat delay, at any time, was fragile: TCP's share in `congestion/beside-tcp` fell to 19%, below its 25%. So the new rule stops after 3 s.

The first figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `found/` and `open/` are in `crates/hawser-sim/tests/`.

## The attack

A separate review attacked the first fix, and then wrote the two later rules. A third only read those, and ran the simulator's suites.

- **Jitter broke it.** In 80 variations of the file with jitter (0 to 6 ms of it, faults of 0.5 to 9 Mbit/s, three depths of queue), 14 failed. With the new rules 2 did, both with 6 ms of jitter.
- **A queue of its own that is level** should be taken for a route, and restart the path at its full rate. That did no harm: 30 steady streams of 0.8 to 1.3 times a slow link's rate have 91.4% on time with and without the first fix.
- **By reading, and not shown in a run:** if the capacity is 1.35 to 1.5 times what the link carries, the drain is too weak, and a queue of its own can become the base delay until it next drains.
