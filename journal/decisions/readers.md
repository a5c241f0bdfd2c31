# One spell and one record for every reader

## The problem

Outside tests found old commands after a take (E3, B14, CB1), good ones voided by a restart (E12), and counts that differed between reader, log and sender (E1, E5, E10, E15).
Each adapter had its own rule for a change of control, and a message counted as delivered unless somebody objected.

## Spells

`runtime/spell.rs` alone decides when a spell ends. The question was where a reader finds that out.

| option | why not, or why |
| --- | --- |
| Void each open ring, as before | It misses what a reload or a restart has let go |
| A word in each ring, kept after the ring's end | A removed stream has no ring left, and a new service knows none |
| The time of the last change | Programs and services may be in different time namespaces |
| **A counter for each peer, in the reader's own memory** | Chosen. It outlasts streams and services, and a program that spoils it harms only itself |

A new service counts in that word only once the program has connected. A paused program could read before that. So a reader of commands polls its socket, at most once a millisecond.
If the service has gone, a link beside the socket says whether another has started since. To try to connect instead would miss a service that has come and gone.

A first design gave each epoch one spell. Two streams get a new desk's epochs at different times, so one could have stayed void for ever. A message gets the spell in which it arrives.

## Outcomes

`Outcomes` holds each message until it is settled. Gateways, rings and the library keep it, and the tally reads it. A program on a ring names its misses in a second ring, before it releases them.
To write the verdict into the record itself fails, since the service reuses released room before it reads it.

A Stop could wait until the last message is settled. That was dropped: a stalled reader would hold up the sender's `close()` and the next epoch for a whole deadline. Such messages are unconfirmed.

## What is left

- A message that proves late after its sender has counted it as received is charged to the next messages, or not at all if none follow. The sender has no counter for corrections.
- What a program misses after its service has stopped is told only to the program. The log has it as `left_unread`, and its sender as unconfirmed.

No cost in processor time was measured.
