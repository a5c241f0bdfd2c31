# Z9. Two hosts run one crane's key

Status: a limit

**Found by** a review of the manual, the tests and the journal (a model).

**What is done.** A host stops at the first later term that a console tells it, a second process on one host does not start, and [the console gives its release](../../decisions/both-ends-keep-a-release.md) to whichever host it reaches.

**Why no fix can mend the rest.** Let the first host hear only north, and the second only south. Each pair then sees exactly what it would if the other pair were dead. A crane must obey a take then, or no console could stand in for another, and no spare host for a broken one. So both obey.

| option | why not |
| --- | --- |
| bind the key to its machine | the spare must be let in with no word from the dead host, and that word is all that tells the two cases apart |
| a lease | each console renews its own |
| a majority of the consoles | with two, either's failure would stop the crane |

**Test.** `a_host_that_another_has_stood_in_for_stops_at_the_first_later_term_until_a_command`.

[The manual](../../../docs/limits.md#what-no-transport-can-do) lists it.
