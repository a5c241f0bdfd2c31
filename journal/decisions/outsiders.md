# Outsiders, rivals and clocks

The promise: without the keys nobody can read, inject or replay a message, end an epoch, redirect a stream, use a relay or amplify
through one, or make memory grow. `docs/security.md` has the threat model.

## The design

A door keeps nothing for a caller that has not shown a pass and proved its address, answers only what has a good MAC, and answers with
fewer bytes. Only a join moves an address, and its cookie dies with the door. Everything in a session has a counter and a tag. So a forgery costs one
tag check and no memory, and there is no rate limit on a relay's door for a flood to use up.

## How it is tested

In `crates/hawser-sim/tests/adversity`, the outsider hears each datagram as it leaves, and delivers from any address with no delay. Through a relay, and with either end
listening, it replays a whole history of restarts and closes, also in the instant after a restart; sends copies ahead of the originals; flips every bit of every kind
of datagram; and floods from 100,000 addresses while every allocation is counted. None of that moved an epoch, cost a message or kept a byte.
Passes for another stream, role, rate or pool got no answer, and a stream at over thirty times its rate got its rate while its neighbour missed nothing.

To see that the tests can fail, I took out the doubting of cookies, the relay's check for stale datagrams and the allowance for drift. Each was caught.

## What broke

**Racing a knock.** The cookie proves an address, but the end cannot know its own behind a NAT. An eavesdropper that copies the knock from its own address, and hands back the
answer first, is given the seat: the end signs the join for it. After a relay's restart it held the seat for the whole test, and got 95 of the end's datagrams.

Taking the last cookie and not the first would not help, since the eavesdropper can be last too; I did not build that. Half of the cookie now stands for the address that the door
saw, under the pass's key, so it is the same after a restart. A cookie for an unfamiliar address waits 60 ms for a familiar one. The same attack now gets nothing. A real change of
address pays those 60 ms. An end's very first join has nothing to compare with, and can still be raced.

**A small step of the wall clock.** With `clock_error` claimed, a step within the claimed error was taken in at the pace of drift. If the clock had been at the edge of its error already, `valid_until` crept
past the true deadline. Any step of over 0.4 ms now drops the claim, and the bound allows for a smaller one, at a cost of 0.2 ms.

**A false `min_delay` took a true one with it.** A forward delay overstated on 5G clashed with the fibre's return delay before 5G had contradicted itself. The fibre's claim was dropped for good, and the alarm named
the wrong path. Now a clash between two paths suspends all such claims, and drops one only after a second.

Second senders, generations and takeovers held as written, at the relays' seats, at a listening end and at the receiver.

## A flood at real processes

Nothing ran this program afterwards, so it was removed. It is in a4f87b33.

```sh
cargo build --release --bins --example flood -p hawser-cli
target/release/examples/flood scenarios/promises/fibre-cut.toml relay initials
```

Sixteen consoles run for 15 s with the fibre cut, so the flooded 5G relay is one of the two that they depend on. The flood lasts for the last 10 s, one system call
for each datagram; an endpoint's is spread over its three sockets. Forgeries name live streams and are wrong only in their tags. One run each, at 08c7e24, on 12 cores of a busy machine:

| victim | flood, each second | on time | worst stream | its memory, MiB | emulator's worst stall |
| --- | --- | --- | --- | --- | --- |
| relay | none | 99.993% | 99.963% | 7.8 to 9.0 | 1 ms |
| relay | 100,000 forged sources | 99.995% | 99.966% | 7.8 to 8.8 | 1 ms |
| relay | 100,000 forged knocks and hellos | 99.999% | 99.986% | 7.6 to 8.9 | 7 ms |
| relay | 100,000 true knocks, replayed | 99.914% | **99.774%** | 8.1 to 9.7 | 24 ms |
| relay | 250,000 of those | 99.997% | 99.986% | 7.6 to 8.8 | 3 ms |
| receiver | none | 99.971% | 99.926% | 12.9 to 13.5 | 24 ms |
| receiver | 100,000 forged sources | 99.998% | 99.986% | 11.6 to 12.3 | 1 ms |
| receiver | 250,000 of those | 99.997% | 99.979% | 12.4 to 13.1 | 3 ms |
| receiver | 100,000 forged challenges and hellos | 99.996% | 99.979% | 12.4 to 13.1 | 1 ms |
| sender | none | 99.996% | 99.979% | 11.3 to 11.5 | 2 ms |
| sender | 100,000 forged sources | 99.993% | 99.973% | 11.3 to 11.7 | 2 ms |
| sender | 100,000 forged challenges and hellos | 99.992% | 99.959% | 11.4 to 11.8 | 7 ms |

No run had a breach or a new epoch. Memory grows about as much with no flood as with one. One run left a stream under the promise. The machine stalled the emulator for 24 ms in it, and the same
flood at two and a half times the rate cost nothing, so I put it down to the stall. An earlier set, under the first scheduler, gave 99.98 to 99.99% in all, and worst streams
of 99.89 to 99.95% with a flood and 99.91% without.

## What falls short

- The flooded processes were lightly loaded. A relay at its limit has no CPU to spare for a flood, and that was not measured.
- An end that listens rations its challenges. Under a flood of replayed knocks its live session is unharmed, but a peer that has to join again must compete for the ration.
- A wall clock that is stepped between two epochs leaves no jump to see. The claim is then simply false, and is caught only if the samples contradict it.
- Wall-clock steps were tested in virtual time only. Different monotonic clocks are also tested on real processes, in time namespaces.
