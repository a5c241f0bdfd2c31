# The order of commands

**The problem.** A take can be held up: in a batch, at a paused console, or on its way. It then undid later takes and releases (I5, I16, DA4, Z4). The console guessed the time of the crane's last change from when it saw the name change. That missed a release, a take by the controller itself, and all that came before a restart or a reload.

**The options.** Only the last was built.

| option | verdict |
| --- | --- |
| The take carries its age | An Initiation is repeated unchanged, so delay would make it look younger |
| Compare terms, which come from the crane's wall clock | They have whole seconds, and need clocks that agree |
| Every Busy has the age | A console of c538f867 reads a longer Busy as a Response |
| The console asks for the age, with a reserved challenge | Chosen. Old ends never ask, and answer the question as they do a stale challenge |

A take acts only with the challenge of the crane's present state, and each command draws a new one. So the console checks the age of one state, and no command can come between the check and the take.
If it knew the state before the take was given, it need not ask, so the usual take is as quick as before.

**What is not known** is how long the reply was under way. Half the round trip is assumed, and at most 50 ms, so commands as close as that may count in either order.
A crane that has restarted counts its last command from its start, which can only refuse a take.

**What stays.** A take still fails if the crane names a controller that its console did not know of. That makes one of two takes at once fail, whichever was given first.

**A crane that has booted** at first said that it had never had a command. But it has only forgotten them ([VD4](../bugs/fixed/VD4-held-take-outlives-a-later-take-and-a-boot.md)), so it counts from its start too.

**A take of a waiting crane** was guarded by a guess: a console that had last heard the crane wait took the next "nobody" for a release, and failed any take, however new.
The age makes that needless. `take --waiting` is now a condition of the command, which the crane's answer must meet.

## One owner at each end

The runtime kept three times, the initiator two more and the crane one, and each patch to one opened a race with another ([RC6](../bugs/fixed/RC6-held-release-beats-a-later-take.md), [RC4](../bugs/fixed/RC4-ended-release-stops-a-booted-crane.md)).
Now `handover::Order` decides at a console whether a command may start, and passes whole to the next connection. The crane alone says whether a take has ended a release that a console repeats.

| a take follows its own console's release by | verdict |
| --- | --- |
| waiting for that release | A command could last five seconds |
| the release's age | Built, for the takes of other consoles. Alone it is not enough: a release that waits in a paused crane's socket looks new |
| leaving all of that console's releases out of the age | A paused process would undo the release of its stand-in |
| leaving out the one whose id the question has | Chosen. The console has compared the two itself |

| whether a saved release has ended is judged by | verdict |
| --- | --- |
| the console, which first stands by to learn the term | It was so. It missed a console that had only been cut off, and a crane that waits |
| the wall clocks | A step would drop a release that holds |
| the crane, from the release's term or id | Chosen. We had thought that it gave no more than the first |

A wrong guess: that a release which has waited for a paused host may count from the last look at the listener. An assignment from just before the pause then beat it, which an existing test showed.

Another: that a later term shows a later take. A console that is cut off also misses the takes before its release ([VH1](../bugs/fixed/VH1-earlier-take-ends-a-later-release.md)), so a crane that waits no longer ends a release at its console.
That left the crane to other consoles ([VH1b](../bugs/fixed/VH1b-other-console-undoes-a-later-release.md)). The order is known only if the console has had the release confirmed, or the crane remembers its id. Otherwise the release stops a waiting crane.

## One crate

The order was judged in four places: the API's `Caller`, its listener's backlog, the console's `Order` and the switchboard's `Date`. The rules are now in `hawser-control`, unchanged. The listener only measures, and gives an `Arrival`.

One rule for cranes and desks was weighed and not built. Desks allow 100 ms either way, since a host and a desk judge by different clocks. A crane's take and release at one console allow none, and WD1 showed what a small change there costs.
