# S23. After a long outage, a burst of 20 delays the return by 1.2 s

Status: open

**How it showed.** The swarm found it, in seed 1500021174. A sender that listens is dead for a second, and its stream stalls for 1.2 s after its return.
With 5G alone, 8 of 200 such restarts stall for 0.7 to 1.3 s. So do 8 of 200 restarts of that path's only relay. None of 200 cuts of a second does.

**The cause.** After 500 ms an end backs off from a missing peer, and sends an Initial every 60 ms (`connection/search.rs`). A server that has restarted knows no address, so it sends only its one answer to each.
Twenty lost answers then take 1.2 s. After 10 s the calls of an idle end are further apart, so the stall can be longer; that was not played. [S6's repeats](../fixed/S6-burst-delays-a-restart.md) help only a new process.

**Built, and left out.** An end that had backed off, and heard none of its first hops, sent S6's repeats for up to 10 s, and for 500 ms after the first answer. None of those 400 runs then stalled.
But the caller cannot know when the server returns, so it must call at that rate all the time. An idle end sent a dead direct peer 220 datagrams a second, and `a_dead_peer_is_sent_little_more_than_a_live_one` allows 55.
A centre that returns would get that from each of its cranes at once.

**Why a lower rate is not enough.** At 55 a second the burst alone lasts 360 ms, and four round trips follow. A server must not answer one Initial more than once, since anyone can replay it from a forged address.

**Lead.** The same repeats only on paths with relays, where the connections share one trunk. That needs a trial of a thousand cranes whose relays all return together.

**The tests.** Expected to fail: `open/S23-*`.

Source files are under `crates/hawser-proto/src/`, and scenario files under `crates/hawser-sim/tests/`. All figures are from the simulator.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A listener or the only relay returns, and the first handshake meets a burst of 20 losses | Resuming takes up to 1.3 s; with 5G alone, 4% of returns are slow | Keep a second path, and two relays in each pool |
