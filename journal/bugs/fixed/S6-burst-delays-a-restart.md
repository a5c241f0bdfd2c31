# S6. One burst of 20 packets makes a restart take 0.7 s

Status: fixed

**How it shows.** A receiver's restart takes over 500 ms in 13 of 300 runs on 5G alone, at worst 662 ms. With both radios it does in 2 of 300. Fades of 10 ms did no such harm in 288 runs.

**Cause.** A new process sends one datagram in each tick of 20 ms (`connection/transmit.rs`), so 20 lost packets are 400 ms.

**Fix.** `connection/repeats.rs`. In its first 500 ms without a session, an end whose handshake or opening of streams has made no progress for 100 ms repeats each hop's request every 5 ms. It does not while its thread is short of time, while it stands by, or where a relay says that the peer is absent or that it has no room.

**Tests.** `found/S6-*`, which are the first cases, and the file's unit test. On seeds 0 to 299 of both files, with either end killed, none of 1,200 runs fails. Before, 11 did.

**Cost.** At most 80 more small packets on each path at a start, within the eighth of the rate that requests may use. The first 100 ms of a burst are not hurried.

**Tried.** Repeats that end with the handshake left 7 of 300 failures on 5G alone, since a burst can also meet the opening of a stream. Repeats from 100 ms after the start, whatever the progress, also came in handshakes that lost nothing.

The first figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `found/` and `open/` are in `crates/hawser-sim/tests/`.

## The attack

A separate review played mass restarts in virtual time: 400 senders, or 400 receivers, at one relay. They resume in 185 and 205 ms, as at 2b92335.
With the relay's answers cut for their first 450 ms they take 625 and 645 ms, against 685 and 645.

By reading, the repeats are twice as fast as the limit of X7 (`hop/replays.rs`). After about 40 answered copies a server takes the Initial for a replay. It still answers it, but last. That did no harm in these runs, so only the comments changed.

**Not tried.** A mass restart on real processes, or at a relay whose thread is full.
