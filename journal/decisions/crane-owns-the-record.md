# The crane keeps the record of its desks

## The problem

An assignment lived in one host's memory ([desks](desks.md)). When that host died, restarted or was only drained, its cranes moved in under a second, and their operators stayed black until a person assigned each desk again. The manual's rolling upgrade did that to every operator twice.
We knew from an outside trial of a whole shift, and from `tests/failures/gaps.py`, in which each such gap lasted.

## The design

A *grant* names one assignment. The crane's `Record` has it, and the `Desk` has it, both only in memory. A `Host` makes grants, and joins a desk to a crane while both have the same one. All three are values in `hawser-control`.

- **Only a command puts a grant anywhere, and either end can drop it for good.** So nothing that a host remembers or forgets can give control.
- **A host concludes nothing from what it has heard earlier.** It may believe in a session that its crane has long left. So it asks the crane about a claim, and only a crane that is still its own answers. In the same way a desk's claim counts against a grant only once it has seen a later ticket.
- **The crane checks each Open against its driver,** and ends an epoch when its driver changes. That is the one check which a desk's own connection to the crane can use too: the record names a desk and a grant, and no route.
- **A grant travels only once its command has succeeded.** The desk drops an unconfirmed one with its host's session. The host answers its caller only after the desk knows of the success, so a host that dies just then costs nothing.
- **A release that goes through the desk waits for the crane.** The desk says which drive it has left until some host brings it the crane's word. So any host can release it.

The three steps of [the first design](desks.md#the-design) stay, and a desk that follows takes the same ones. The board's weak references to sessions are gone, with its own copy of the rules and the desk's.

## The choices

Only the chosen options were built. The others were weighed by reasoning.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| how host and crane talk | two control frames | two streams of notes, as with a desk. A crane's file does not say that it is switched, and each of 4,000 connections would have two more streams |
| when a grant is entered | in the packet that has the new epochs' Opens | first the grant, then the epochs. That adds a round trip to the gap of each change, which has 20 ms to spare |
| a grant that reaches a paused crane late | it is entered, and is useless, since the desk never gets it | an offer that lasts 1 s at the crane. That needs a clock there, and the host has cut the old driver off anyway |
| watchers | the crane lists them, and a host asks about one at a time | the desk's word alone, which is simpler and would outlast everything. But a stolen desk could then watch any crane |
| a crane's restart | a host that has seen a watcher in the old record enters it again | a pass that the crane signs, which would outlast hosts too. A rotation of the crane's key would void it, and an old one could be shown again |
| which of two hosts a desk believes | the last to offer its grant. The true host sees that, asks the crane again, and wins | a count of the crane's sessions, which has no order across a restart |
| `take --taken` | the session's first question says that the driver stays. With no such word it goes | a new intent in the handshake, whose rules and model would all have had a further case |
| a release at a host that does not have the crane | it releases | it succeeds and does nothing, as before. After a takeover that confirms a release while the desk drives on. Or it fails, which breaks each program that asks all hosts |
| a host's reload of a command stream | still ends control | to follow there too. It would work, but the end is safe and documented |

**What is not promised.** A host that does not hear a desk confirms a release on the word of the cranes that it knows the desk to have had. The desk may have got another from another host. Some such case must stay, or a dead desk could never be released.
A release that has failed is kept with its date, and yields to a later repeat of the assignment.
A watcher that was released while it was cut off can get its picture back from a former host, if the crane restarts and goes there first. Control cannot come back so.

## Measured

`tests/failures/gaps.py --through-host --runs 3`, in the build with assertions, on four cores of a machine whose others were busy. `takeover_after` is 500 ms. Each figure is the least and the greatest gap of three runs, in ms. "Before" is d1d6d5e9 in the outside trial, with a program that repeats its assignment at once; with none, each of the first three gaps lasted.

| case | before, with a program | to the crane | to the desk | to the recorder |
| --- | --- | --- | --- | --- |
| the host dies | 910–939 | 882–939 | 868–925 | 869–904 |
| it restarts | 249 | 251–261 | 242–247 | 222–225 |
| it is drained, restarted, and takes the crane back | twice 200 | 62–80 | 29–51 | 29–33 |
| it stalls for 1.5 s | | 880–911 | 868–900 | 868–900 |
| it dies with the fibre cut | | 906–1,108 | 912–1,095 | 912–1,095 |
| a change of desks | 33 | 30–41 | 5 | 5 |
| the same with the fibre cut | 71 | 63–71 | 16–23 | 16–23 |

Nearly all of a death's gap is the takeover itself. The command for a change takes 36 to 41 ms, and 76 in a cut, against 37 and 78. A host with many cranes was not measured.

## The model

`hawser-control/src/model` gives the real values to stateright, with two hosts. Commands, faults and stalls of a wire come at every possible time. It found nothing at these bounds:

| desks | commands | faults | stalls | states |
| --- | --- | --- | --- | --- |
| 1 | 0 | 2 | 1 | 1,000,000 |
| 2 | 1 | 1 | 1 | 4,000,000 |
| 1 | 1 | 1 | 2 | 9,000,000 |
| 1 | 1 | 2 | 0 | 4,500,000 |
| 1 | 2 | 1 | 0 | 2,600,000 |

I first let every delivery come in every order. One command and one fault then had two million states, and anything more did not end in three minutes. A bound on the stalls keeps the long delays, which are the ones that matter.

Random stories of up to 600 events, with up to two cranes and three desks, go further. They found two faults, each about once in 50,000 stories. Neither gave control to a wrong desk.

| fault | change |
| --- | --- |
| A host freed the crane on the desk's word that it had left, but still served that desk. The end of that service closed the next driver's epochs | that word ends the service too |
| A new grant replaced the desk's old one at the crane, and failed. An earlier check then said that the old one was listed, and the desk watched with it | a new grant ends the one that the desk claims there |

Eight faults were put into the rules, to see the model fail. It caught seven: a plain take that keeps the driver, a claim that is served unchecked, a claim's mode that is believed, an unconfirmed grant that travels, a release on the desk's word, no order at the desk, and no age from the crane.
The second was caught only after the judge had got a rule for watchers. The eighth frees a crane on a claim that may be stale. It was not caught within the bounds that CI plays.

The model has no streams, no reloads and no handshake. `program/api/following.rs` and the cases `desks-` of `tests/system` play those on real processes. The simulator's swarm has no desks.

## What the outside check found

Another model read the rules and played its suspicions on real processes. It got no second driver. The model had missed all of these: its judge excused every failed command, and the stories need more events than its bounds allow. Each is now in `model/stories.rs` or `program/api/following.rs`.

| fault | change |
| --- | --- |
| A command that failed at a host which was cut off, or a reload there, ended the drive at the next host when the first came back | an end or a demotion that has not reached the crane counts only from the host that serves the desk, and is forgotten with the crane's session. Only a release lasts, until a later command |
| A standby that did not hear a desk confirmed its release, since the desk had no crane when it was last heard | it needs the word of a crane. So a desk that is switched off with no crane cannot be released at a host that stands by for any |
| A watcher that was entered again after the crane's restart replaced that desk's newer grant | `restore` replaces nothing |
| The release of a desk that had just been displaced did not wait for the crane | it does |
| A repeat that failed left its operator at the host | the desk hears of it only after the crane, and the host takes the operator from the desk |
