# One view of the port

## The problem

An outside trial of a whole shift at d1d6d5e9 had three black desks while `hawser top` showed every crane `ok`. One gap took four machines and three names to explain, and a crash read like a drain.
Since then [the direct drive](direct-drive.md) has taken the driver's streams away from the hosts, so no host can say what an operator gets.

## The choices

Only the chosen options were built. The others were weighed by reasoning.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| who says what a desk gets | the desk, at its ports | its host, which a direct drive passes by. Or the desk's connections: after a host's death that one is down for minutes, while the picture is back in a second |
| who joins the answers | the command | a collector, which is one more service that can die. The desks' notes to their hosts would do, but not while the hosts are dead |
| what is asked | `/summary`, with a line for each crane | `/status`. A port's 22 hosts have 34,000 peers, at some kilobytes each |
| the cranes | asked only by `explain` for one crane | all of them. That is 4,000 requests a second over radios |
| a dead camera with no desk | the host has `silent_after` too | the view guesses from a rate of zero. Then no alert would know |
| a camera with no `silent_after` | 2 s by default, if it has `rtp` and goes to desks | idle, as before. A black desk was then `good` under default settings |
| operators' names | only with a client's certificate | at the `metrics` address, which has no password |
| why a crane moved | each process of a fleet keeps its starts, stops, drains and changes of control. The old host's own word decides, or else the crane's gap | a reason in the handshake, which changes the wire and cannot tell a crash from a stall |
| clocks that disagree | a warning | to shift a machine's lines by its present error. The measure is only as good as the request's time, and would move the lines of sound clocks |
| a fault that follows from another | left out, by a fixed order of three | all are listed. One dead camera was then four lines |

## Measured

Mocks in one Python process on loopback, with 4,000 cranes that each have two standbys, 22 hosts, and 1,000 desks that all drive. The fibre is down at every crane, which gives the largest answers. The test profile, on three cores that the mocks shared, with no TLS and no DNS.

| command | all answer | 100 desks never answer |
| --- | --- | --- |
| `status --fleet`, ten runs each | 0.15 to 0.27 s | 1.57 to 1.62 s |
| `explain --fleet`, of 40,000 lines, three runs each | 0.27 to 0.30 s | 1.65 to 1.68 s |
| `explain 7 --fleet`, six runs each | 0.13 to 0.20 s | 1.53 to 1.54 s |

The second row first took 3.6 to 5.9 s. `BTreeSet::append` rebuilds the whole set, and was called for each crane of a group.
A real host with 750 cranes and 1,000 desks, none of them running, took 0.07 to 0.28 s for its `/summary` of 185 kB, beside a compiler. Its `/status` has 7.6 MB. A dry run that changes 1,752 files took 2.2 s.

`program/shift.rs` reads ffmpeg's gaps from the timestamps of its decoded frames. In one run the players had 9,801, 2,459 and 2,459 ms, and the timeline 9,823, 2,476 and 2,472.

Wrong guesses:

- *That all of a desk's streams say something of control.* A watcher's are down with its host, so a direct driver that drove on was shown as `down`. The test of the page found that.
- *That a start can be dated when it has succeeded.* A connection's first gap began earlier, and passed for the last run's sign of life. So a crash read as a stall, in one of three runs of that test on crowded cores.
- *That a desk has no alerts while all is well.* [A direct driver had](../bugs/fixed/VW1-a-direct-driver-has-alerts-for-streams-that-its-crane-lacks.md), for each stream that its crane's model lacks.

## What it does not do

- The service level still comes from the hosts. So it counts a crane as unavailable while its host is dead, or does not hear its direct driver, although that drives on.
- A stream with no `rtp` and no `silent_after` that stops is `idle`, and no fault.
- It does not name [a deaf crane or a desk that has restarted](../bugs/open/VW2-the-view-does-not-name-a-missing-application.md).

## The dry run, and names

`hawser fleet --dry-run` resolves each machine's old and new file, and uses the reload's own verdict on each peer. What that means for desks is a second statement of the rules in `docs/desks.md`. `program/fleet_effects.rs` holds three edits to a running port on both routes, and the others are checked only as text.

A crane's own name is only what its hosts call it. To rename its file too would give the ledger a machine that leaves and one that joins with the same keys, which is what it refuses after a theft.

## A recorder's gateway at the host: not built

A gateway beside the desks cannot be the stream's usual one. A host takes switched streams unordered, and in a direct drive it gets them only as the driver's copy, which `switchboard/merge.rs` joins to the crane's own.
So that gateway needs a second receiver behind the merge, with its own order, deadline, and naming of late messages. There was no time to have such an output checked from outside, and a recorder remains a desk that watches one crane.
