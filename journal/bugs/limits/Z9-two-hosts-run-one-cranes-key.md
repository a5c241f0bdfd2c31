# Z9. Two hosts run one crane's key

Status: fixed wherever one console reaches both hosts. The rest is a limit.

**Found by** a review of the manual, the tests and the journal (a model).

**What is done.** A host stops at the first later term that a console tells it, a second process on one host does not start, and [the console gives its release](../../decisions/both-ends-keep-a-release.md) to whichever host it reaches.

A console that had a live session used to ignore all that another host said, so both hosts went on although it reached both. Now it gives its session up if the other host obeys another console in a later term. If its own term is the later, it answers that host's challenge. Either way the earlier host stops.

**Why no fix can mend the rest.** Let the first host hear only north, and the second only south. Each pair then sees exactly what it would if the other pair were dead. A crane must obey a take then, or no console could stand in for another, and no spare host for a broken one. So both obey.

| option | why not |
| --- | --- |
| bind the key to its machine | the spare must be let in with no word from the dead host, and that word is all that tells the two cases apart |
| give the spare a new key | the first host and its console have heard of that no more than of the take |
| let relays refuse the second host | they do, but these two pairs share no relay |
| a lease | each console renews its own |
| a majority of the consoles | with two, either's failure would stop the crane |

**Tests.** `a_host_that_another_has_stood_in_for_stops_at_the_first_later_term_until_a_command` and `of_two_hosts_that_obey_two_consoles_the_earlier_stops_once_either_console_reaches_both`.

[The manual](../../../docs/limits.md#what-no-transport-can-do) lists it.
