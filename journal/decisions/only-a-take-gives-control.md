# Only a take since the boot gives control

## The problem

Version 0.2.0 (a4f87b33) worked out after a boot who had been in control, from the crane's disk and the word of all its consoles. Every repair added a rule: reserved, unordered and foreign terms, a file of terms
at each console, a link to the last id. Five expected failures were still left in [H1](../bugs/fixed/H1-confirmed-before-saved.md), [H2](../bugs/fixed/H2-old-or-empty-disk.md) and [T15](../bugs/fixed/T15-new-id-moves-the-crane.md), and in three a crane obeyed the wrong console.
The last repair also let a replayed *watch* release a crane with no list. Each of these bugs asks whether a saved fact is still the latest, and a disk cannot know that.

## The options

An exhaustive search over the rules, with two consoles and no bound on the faults, gave the shortest way to obey a wrong console. It left out the handshake, which `handover/model.rs` checks.

| control after a boot comes from | fails by |
| --- | --- |
| **only a take** | nothing, in about 3,100 states, with restored disks, changed ids and a second process of a console |
| only a take, but the copies of other ids are kept | take, new id, another take, old id |
| the crane's disk | a restored disk |
| the first console, if nobody knows a term | take, boot, the taker forgets |
| all running consoles, if they agree | a paused process of a console returns after its stand-in took the crane |

## The decision

A crane that lists its consoles obeys only a take since its host booted. The grant is in the process and in a locked file in memory, so a restart keeps it. It costs one take after each boot.
In return no command waits for a disk, and a failing disk blocks neither a take nor a takeover.

**The disk may only forbid.** It keeps three things, and an old value of any gives control to nobody.

- *The generations.*
- *A release,* in two files: one named by the id, and one by the configuration file and the peer's name. One file that named both would make each start read every file of the directory.
  A file that cannot be read counts as a release. So a new file is written under another name and renamed, or a loss of power could leave an empty one.
- *The last term.* The first plan dropped it. But a service and a trial by hand keep their copies in different directories, so the service's copy could miss a take. A later term on the disk voids that copy.
  It also keeps terms rising after a boot with the clock behind. Only with the disk lost as well can a returning console stop the crane once.

**`take_waiting` is an intent of its own,** which the crane grants only if nobody has had or released it since its boot. An ordinary take, started by the console on a Wait, was simpler. But a relay can hold that Wait until
another console has taken and released the crane. The key is off by default: it gives a crane to its first console although another had it before the boot. It also undoes a release that the disk has lost, or had no time to save.

**The formats** are in `runtime/state/line.rs`. Version 2 adds a third row, so that 0.2.0 can still read a release after a downgrade.
It was a wrong guess that a file with no controller is enough there: 0.2.0 took the crane for a new one, and gave it to the first console. So the file also has a *reserved* term, in the words of that version.
[One rule](both-ends-keep-a-release.md) now merges all these records.

## A take holds in one state

A take held if it had the crane's present term, and a console asked again with each new term for as long as the crane named the same controller. So control could go from A to B and back, and B's take acted again ([H24](../bugs/fixed/H24-unconfirmed-take-acts-twice.md)).

| a take is bound to | fails by |
| --- | --- |
| the controller that it knew of | A, B, A |
| the term | a boot, after which a term can come twice. That needed a second rule, by which a Response named whom it would displace |
| the first state that it hears of | a standby's knowledge is up to 250 ms old, so a take would fail whenever the controller had just resumed |
| **the challenge in whose state it accepts an offer** | nothing, in 17 million states with three commands and five Initiations |

The challenge already named a state: it is random, and new at each start and each change. Now a Busy has it too, for 8 bytes, and the crane grants a take only with the present one. That replaces the rule of terms, the exception for a
crane that waits, and the second rule above. Until a console accepts an offer its take cannot have acted, so it may follow the crane. From then on it asks in no other state, and nor do the retries of the same command.
The price is that a take fails if the crane restarts within that one round trip.

## Runs that share no directory

A service and a run by hand of the same file have different places in memory and on the disk, and often different users ([H21](../bugs/fixed/H21-service-misses-a-trial-by-hand.md)).

| option | why not |
| --- | --- |
| a run by hand refuses to start beside the package's files | it knows nothing of other units, nor of a service that starts for the first time after the trial |
| each reads the other's disk | a listed crane confirms before its disk has the line, and the service's user cannot write beside the file |
| a mark that only says that another has run | every plain responder would need a take after a trial |
| **one more copy of the disk's line in `/dev/shm`, for all users** | chosen |

It is written before any console hears of a change. It is read as a disk, so it can only forbid, and it has a MAC, so another user can only remove it. A start also reads `NAME.state`, for a release by hand before a boot.
A wrong guess: a later term was not enough to void a grant. A release of a crane that waits keeps the term, so a stop in the grant's own term voids it too.

## What was measured

On real processes, on a busy machine, over one path of 8 ms.

| | 0.2.0 | now |
| --- | --- | --- |
| a take that moves the crane, while each `fsync` needs 1.5 s | fails after 1.65 s | 49 to 55 ms |
| all hosts are upgraded together after a take, or after a release | | the same controller, or none |
| six tests of boots, ids, damaged files and second processes | all fail | all pass |

Of 300 fresh seeds for each swarm of consoles, none gave the crane to a wrong one. One, `CONSOLE_SEEDS=1133..1134`, fails with that single stop, although its clock is right. Several commands in a second had put the term a second
ahead of the clock, and the crane lost its disk, booted and was taken within that second. It could not tell the returning console's term from another host's. The judge was left as it is.

## What no design can do

Two hosts run with one crane's key, and each hears another console. Each host then sees exactly what a lone crane sees whose other console is dead, and that crane must obey a take. So both obey.
A lease changes nothing, since each console renews its own, and it would cost a take after every longer outage of the radios. A host does stop at the first later term that a console tells it, and on one host the second process does not start.
