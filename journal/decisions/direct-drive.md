# The direct drive

## The problem

Every byte between a desk and its crane passed one host. After [the crane got its record](crane-owns-the-record.md), a host's death still cost its drivers 0.9 s, and a stall reached them in full. A crane's watchdog trips at about 150 ms.
We knew from `tests/failures/gaps.py --through-host`. An outside review had weighed a warm spare, two hosts that both forward, and the desk as the end of its own connection. Only the last has no gap and no more bytes on the radios.

## The design

Each grant for control gets one plain connection from the desk to the crane, through the crane's relays. The hosts only grant, and serve the watchers.

- **The grant is an offer until the desk has connected.** The host sends it to crane and desk at once. The crane commits when the session is confirmed, and the last driver goes on until then.
- **The desk writes only after the host has had the crane's word.** From that word on, the command cannot fail. So a failed command delivers nothing, with no timer at the desk. The word reaches the host when the crane's Accept reaches the desk, so this costs only the way from host to desk.
- **The offer ends 1.5 s after the command's start, by the host's clock.** The crane converts that by its clock bound, so a paused crane cannot commit late. A command that fails holds its caller until then.
- **The handshake proves the grant,** since the host makes the desk's key for that grant alone.
- **The crane switches below its adapters,** in `runtime/worker/drives.rs`. Each stream exists on both connections, and is hidden on one. So gateways, rings and the library needed no change.
- **A switch is a new epoch.** The hidden stream keeps an empty epoch open, so the way back to the host takes no round trip.
- **One check.** Before a crane's connection to its hosts gives out any event or packet, the worker compares the drive with the record. One that has ended delivers nothing more, and its unread commands are lost.

The rules are those of `hawser-control` for both routes. A direct grant adds one verb, and one flag to an assignment. There is room for the PLC: its packets would be two more streams in a crane's `drive`.

## The choices

Only the chosen options were built. The others were weighed by reasoning.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| the connection | one for each grant, with 32 ids for each crane | one standing connection with the desks as its consoles. It has one session, so the old driver stops before the new one has a clock. Each idle crane would pay for it, and a take needs a challenge first |
| the desk's key | the host makes it | the desk's own. The handshake would then have to bind the grant too, and a host can name any key anyway |
| the crane's key | random for each run, and in its Answer | that of its file. A rotation would have to reach the desks |
| when the desk is told | with the crane, unless it drives at another host | after the crane's answer. That adds 16 ms, and 50 in a cut. But a host that has lost the crane must not take a desk from its drive |
| a desk that never hears of its success | it never writes | it writes from the commit, under a lease. That is quicker only for a distant desk, and a failed command would deliver |
| `take --taken` | a frame in the packet that confirms the session | the session's first question, as before. Until that came, a direct drive would either stop or outlast a confirmed plain take. The crane's state of doubt is gone with it |
| a crane or a host that does not allow the route | the assignment fails | it goes through the host. The operator would believe in a protection that is not there |
| a desk that leaves | it drops the connection, and its hosts tell the crane | it tells the crane itself. Only a host can confirm a release, so that would only replace `link_down` by an end |

## Measured

`tests/failures/gaps.py`, with one crane, in the build with assertions, on four cores of a busy machine. These are the first two runs of each case, in ms.

| case | gap to the crane | to the desk | new epochs | through a host |
| --- | --- | --- | --- | --- |
| nothing | 12, 16 | 5, 8 | 0 | |
| the host dies | 16, 13 | 7, 6 | 0 | 882 to 939 |
| it stalls for 500 ms | 18, 14 | 9, 11 | 0 | 535 |
| it is upgraded | 14, 16 | 18, 7 | 0 | 62 to 80 |
| all hosts die | 12, 19 | 16, 11 | 0 | it lasts |
| the host dies with the fibre cut | 22, 25 | 24, 17 | 0 | 906 to 1,108 |
| a change of desks | 31, 30 | 24, 23 | | 30 to 41 |
| the same with the fibre cut | 73, 62 | 58, 56 | | 63 to 71 |

The command for a change took 80 and 81 ms, and 196 in a cut. The desk's first Initiation reaches the relay before the crane has attached, and the next came a tick later. So a drive now repeats its handshake and invites as a take does.
In a cut it then took 181, 183 and 204 ms with the command's own start, **which misses the bar of 180.** Through a host it takes 41 and 76.
The last build shared its cores with the system tests. Two runs with no stall gave 80 and 90 ms, and 188 and 191 in a cut, so **the bar of 80 is missed too.** Three with stalls of 14 to 31 ms gave 152 to 213, and 211 to 251.
By the links' delays alone it needs 46 and 140. A desk that is 8 ms away takes 160 ms. A crane that kept its next id attached would save 4 and 20.

An optimised build on a busy machine took 76 to 85 ms, and 181 to 203 in a cut, so both bars are still missed at times. A capture of the slowest run in a cut, and of one with no cut, gave these times in ms:

| | the desk's first packet | the crane's Attach | its Response | its commit | the desk hears that | the command has ended |
| --- | --- | --- | --- | --- | --- | --- |
| all paths | 19 | 27 | 43 | 64 | 74 | 79 |
| fibre cut | 23 | 50 | 96 | 156 | 186 | 203 |

So the first 20 ms are the command's own, in which it starts and asks every process of the machine. After that no step waits for a timer: each takes its links' delay, and 1 to 5 ms more. Only fewer round trips would gain much, and that changes the wire.

## The model

The model plays each bound with each choice of routes for its desks. Its judge has three more rules: a confirmed direct drive has no gap at any step unless something has a right to end it, a grant commits once, and none commits over a later command.
It found nothing, at the bounds that CI plays and in 20,000 random stories. The larger bounds were not played.
Six faults were then put into the rules. Its searches caught two: an offer that outlasts its session, and a desk that writes unconfirmed. Three need a story of their own, which they have: an offer with no end, a grant that is dropped with a link, and a release that the driver does not hear of.
The sixth ends a direct drive with the desk's session at its host. The model cannot end that session while both ends live.

## What the tests on real processes found

| by | fault | change |
| --- | --- | --- |
| an outside check | A desk that lost its host just after the commit dropped its grant, and the command succeeded at its timeout. The model's judge excuses a success after a timeout | a direct grant waits for that host in silence. Another host frees the crane |
| the same | A desk drove on although its host's file had revoked it, or no longer allowed the route | the record keeps the version of its tokens, and a reload that replaces its key ends the drive. A key that is replaced across a host's restart, with no revocation, still does not |
| the same | After a reload of the crane's video, its first messages went to the host, and the driver had no numbers for them | a new stream waits for the drive's epoch |
| `desks-faults-direct` | A drive ended within a round trip of its start. The crane then had no epoch with its host and refused a message, over which a watcher's numbers ran on | the crane's count includes such messages |
| the outside check | A crane that was driven directly showed its hidden streams as down, and lost its service level | they stand by |
| the tests of a host's forwarding, played on this route by accident | A desk that stopped did not end its commands cleanly, and a crane got no numbers for a displaced driver's last ones. A driver did not hear that its crane was released | the desk closes its drive's streams first, and tells its last numbers through its hosts |

A desk that crashes tells its last numbers only in its next drive of that crane. That, and a crane whose video comes from a ring or the library, have no test.
