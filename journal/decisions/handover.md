# Hand-over as a command

## The problem

To move a crane to another console, an operator edited two files and raised a `generation`. All consoles shared one key, so the crane could not say which one it obeyed. A relay had one place for the
console and gave it away on a rival's own claim, and a standby took over after any pause of 150 ms.

This is the first design. All that it says about a crane's start, its disk and the consoles' memory is **replaced** by [Only a take gives control](only-a-take-gives-control.md).

## The design

Each console has its own key, number and attachment. Only the crane decides, and it has one session, so promise 7 holds by construction. The hard part is everything around it: a command must not take effect
after it was reported as failed, and an old console must not come back, although the crane may have no disk and a relay can hold and replay any packet.

| question | options | chosen, and why |
| --- | --- | --- |
| Who orders the consoles? | a generation in each file; a coordinator; the crane | The crane. It is the only party that every console must reach anyway. |
| What survives the crane's restart? | a file; the consoles' memory | Both, since a crane may have no `state_directory`. Each console remembers its *term*, and new terms start from the crane's wall clock. A counter from 0 lets an old term beat a newer command: that is one of the planted bugs below. |
| How does a standby learn who is in control? | a session of its own; the handshake's Busy reply | Busy. It costs the crane one MAC four times a second and no state, and the crane stays idle. |
| How is the old console told? | a last packet from the crane; its own next Initiation | The Initiation. It is 100 ms slower, but it is the only way that also works after a partition, so there is one mechanism. |
| When does a standby's time run? | since the controller's last packet; only while that standby is heard | The second. With the first, every outage of the crane itself ends in a race. It costs 0.3 to 0.6 s more. |
| What may a standby send through a relay? | a sixteenth of the crane's rate for all; for each | For each. With a shared limit, one standby could keep another from ever taking the crane. |
| Fresh keys for each offer? | random; from a seed that is replaced | A seed that lasts 500 ms. With random keys, a relay that replays could cancel every offer that the other paths carry. |

[The attack on the draft](../reviews/version-3-attack.md) found nine faults in the first rules, before any code was written.

## The model

`hawser-proto/src/handover/model.rs` gives the real `Arbiter` and `Candidate` to stateright. They have no clock and no keys for that reason. Any message may arrive any number of times, in any order, or never.
It checks seven properties, and found no fault in the rules.

| consoles | commands | crane restarts | console restarts | silences | Initiations | states |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 2 | 1 | 0 | 0 | 5 | 7,290,000 |
| 2 | 2 | 1 | 1 | 1 | 4 | 52,224,000 |
| 2 | 1 | 2 | 0 | 1 | 5 | 21,044,000 |

CI runs smaller ones, one of them with three consoles. Five bugs are planted in the model's handshake, and each is found within 12,000 states: a seed that outlives a session, a seed that outlives an offer, no second check at the key
confirmation, a Response that is taken for control, and terms that restart at 0.

The bounds are small, because each more Initiation multiplies the states by about ten. The model has no time, so the timers and generations are checked only in the simulator. It is a model of the handshake, and not that code.

## In the simulator

`tests/adversity/consoles` has a test for each finding of the attack, and a swarm. Each run of that has two to four consoles and forty random steps: commands, partitions in one or both directions, and pauses, kills and
restarts of any party. A judge that reads only the applications' events demands one controller at a time, a reason for each change, and agreement at the end.

All of 2,500 runs pass, with 16,934 changes of controller. CI plays 60. The main swarm also draws a second console that takes the crane, and a fuzz target has several.

These are 200 hand-overs each on the customer's paths, with 5% and 10% of the radios' packets lost in bursts of 20.

| from the command until both streams have delivered | median | worst | over 300 ms |
| --- | --- | --- | --- |
| all paths work | 51 ms | 56 ms | 0 |
| the fibre is cut | 162 ms | 228 ms | 0 |
| only the microwave is left, with an RTT of 80 ms | 250 ms | 340 ms | 1 |
| the same, before the repeats | 251 ms | 374 ms | 22 |

It takes three round trips: the handshake, the key confirmation with the Open frames, and the first message. A lost packet cost a tick of 20 ms, so a `take` now repeats its packets every 2 ms.
A relay passes only a sixteenth of the rate for a standby. On a path of 1.2 Mbit/s the repeats used that up (`found/take-on-a-thin-path`), so below 20 Mbit/s they are less frequent.

Opening the streams inside the handshake would save a round trip. It was not built: the crane must take no message before the key confirmation, and all the rules above rest on that.

## On real processes

`program/handover_time.rs` times `hawser take --all` from the start of that command, through three relays. The radios lose 5% and 10% at random. Each figure is the median and the worst of ten commands.

| | one crane | 100 cranes at once | over 300 ms |
| --- | --- | --- | --- |
| all paths work | 60, 62 ms | 81, 93 ms | 0 |
| the fibre is cut | 161, 180 ms | 183, 214 ms | 0 |
| only the microwave is left | 253, 264 ms | 274, 304 ms | 2 of 1,010 |

That is at dd7f280. An earlier run had 4 over the bar, and 328 ms at worst.

## What five more bytes broke

The longer Initiation made `found/thinner-than-its-chatter` fail on every seed. It had already failed on 15 of 100. On a path of 42 kbit/s, data, hop reports and Initiations can part two control packets by 240 ms, and the repeated marks
covered only 180 ms. Sending the Initiation through one relay (98 of 100 failed) and holding it for the next control packet (91) did not help. Spacing the four marks by 80 ms in place of 60 did: none of 100 fails.

`crane/stop-before-video` misses 0.09 to 0.12% against a limit of 0.1%. It had just passed by chance, and now has 0.11%, so it is on the list of known failures again.

## Wrong guesses

- A standby that asked during the crane's first 100 ms was told, truly, that nobody was in control. So every restart showed all operators a crane with no console. The crane now keeps silent towards standbys for 300 ms.
- The swarm's first judge took the crane's last event for its present state, also after a restart, and so failed runs in which nobody had the crane. It now reads only the present process's events, and demands a reason for a crane with no console.
- A release was assumed to have a session to travel in. The swarm found two runs in 1,500 in which a console restarted and released at once, and the crane named it for ever. It now opens a session only to release it.
  The model has no property about progress, so it could not see this.

## What the second outside check found

It played 1,172 faults with no breach. But it proved these by hand. Each was in the code around the rules, which the model does not have. Each now has a test in `program/handover.rs` or `adversity/consoles`.

| fault | change |
| --- | --- |
| A `take` that had failed waited in a paused console's socket, and acted when that went on. | The command gives back the console's own time from its first request, and is refused after 2 s. |
| A crane's program read the old console's unread messages after the new one's, from another stream. | They become losses before any stream names the new console. |
| Any local user could pose as a console, and so block `take` or make it seem done. | The command believes only root, its caller, `hawser`, or the process named by `--pid`. |
| With the controller removed from the list, the crane forgot its term, and an old console came back. | It keeps the term, as released. |
| A console that had restarted refused to `release`, and then drove the crane. | A release always asks the crane. |
| A reload that restarted the connection forgot a release, at either end. | The worker keeps that state for 10 s after it has removed a peer. |
| A command that such a reload interrupted said "there is no peer". A crane that started as released did not say so. | The command is reported as unconfirmed, and the crane names no controller. |

It also found these, outside the hand-over:

| fault | change |
| --- | --- |
| One crane's clients used up all the ports of two-way UDP at their centre, also across its restarts. | An entry gets another port only while it has fewer than are left. An earlier process's ports count too. |
| A tunnel's device that was set down lost its routes for good. | A reload restores them. |
| During a reload, a removed peer could send from the addresses of the peer that took its id. | The tunnel's table names a peer by its key too. |
| An idle controller is found dead up to one `keep_alive` later. A steady latency is cut to the sender's deadline with no alarm. | None: the guides now say so. |

The model's property about failed commands now applies only to a take. A release that is refused is now an outcome too, and the model had blamed it for an earlier process's take.

## A take that was confirmed too soon

A command to take was also done if the console turned out to be in control already, and any control packet of its session was taken as proof. The outside check gave that command just after another console had
taken the crane. The old session's last packets were still on their way, so the command succeeded and changed nothing. The proof is now a report of a packet that left after the command. The model did not cover this shortcut.
