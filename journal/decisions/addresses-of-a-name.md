# One owner for the addresses of a name

## The problem

The protocol knew a name by its lowest address. When that changed, one relay became two, which competed for the working address (RB1, Y13). Entries were never removed (RB4).

## The options

| | why not |
| --- | --- |
| key the entries by the name's text | two texts, or a text and a number, can have one address, and their answers cannot be told apart |
| drop the old entry when the lowest address changes | the active relay would fall silent, for a change of an address that nobody uses |
| **keep an alias for as long as the address in use is listed** | chosen |

The first two were ruled out by reasoning, and not built.

## The decision

Each route passes through its socket's `Names`, which puts aliases in place of its addresses. A list that has an address in use joins that entry, so the protocol sees no change.
Each path holds its lists, and an entry has only weak references to them. So an address stops counting when the last path drops it, on whichever thread that path is.

## What is left

- Paths of one socket whose lists share an address share the whole entry. If one has a name and another only its first address, both follow the name.
- `relay_sick` gives the alias, which may be an address that the name no longer has.
- A peer that moves to a thread with other aliases keeps sockets of its own.
