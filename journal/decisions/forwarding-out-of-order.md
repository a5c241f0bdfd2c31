# A host passes messages on as they come

**The problem.** A host received in order. It waited for a missing message until 2 ms before the next one's deadline, so all that waited behind it had no time for the second hop ([B8](../bugs/fixed/B8-the-host-holds-up-an-unordered-stream.md)).
And each hop planned its repairs as if it had the whole deadline (MS1 and MS2).

| option | verdict |
| --- | --- |
| The host gives a gap up sooner, by the delay to its desk | Not built. One wait must serve every desk, so a far watcher costs the controller messages. An unordered stream is still held up |
| The host keeps a symbol number free for each missing message | Not built. It cannot know how many symbols that needs, and no dense repair can span the hole |
| The symbols of a forwarded epoch have their messages in any order | Chosen. Each symbol has its number already, so the format stays. Each far end waits for as long as its own deadline allows |

**The time for the next hop** goes to the first sender in an Onward frame. It only moves repairs forward, and no path is given up for it. The controller's delay counts, so a watcher costs it nothing.

**What failed.**

- The first form took a message's age when it was sent, which included the wait for an overloaded thread. Three tests of `stalls` failed in that build, which also had a fix of S13. They pass with neither. The age now counts only until the message is queued.
- A held message first ended its wait before the symbols behind a missing one had been read. The random test lost a message that had arrived.

**Cost.** A receiver of c538f867 takes a message that was overtaken for a loss, so desks and cranes must be upgraded before their hosts. A far end copies what waits behind a gap. It learns of a shed message from the next Mark, and no longer from the next message.
