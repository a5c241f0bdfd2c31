# One true outcome for each message

## The problem

Within an epoch each message is delivered or is a numbered loss. Between two it was often neither: outside tests found 13 such cases in one release, and the narrow fixes left nine.
Each fix had added a memory of one more thing, at whichever party happened to know it, told once.

## The rule

The first sender numbers each message once. Whoever reads last says how far it has come, and the gap is a subtraction. What nobody can know is reported as unknown, with its numbers.

| who knows | what | where it outlasts a crash | who subtracts |
| --- | --- | --- | --- |
| a sender | each epoch's unconfirmed numbers, and the peer that is owed them | eight notes, and four for each far end (`runtime/ends.rs`) | the receiver, at the Earlier frame |
| a program that sends on a ring | its last number | the program | its next service raises the sender's end |
| a receiver | how far it has reported each epoch, and its place in a desk's count | the same | itself |
| a receiver | that it has had no epoch in a session | four notes | itself, from zero |
| a program that reads a ring | its last number | the program | its next service |
| a linked program | its last send, and each run that it has not read | notes (`endpoint/cursor.rs`) | its next run |
| a crane | its count of each stream | a note (`runtime/noted_count.rs`) | its desks |
| a desk | the total of a drive's commands | its notes to all its hosts, which copy it | the crane |

A receiver raises its note only after the report has gone to the adapter, so a crash repeats a report and never drops one. A sender forgets an end only when that peer has confirmed a message that left after the frame.

## What was weighed

| question | chosen | not chosen, and why |
| --- | --- | --- |
| an epoch that the receiver has no note of | it is lost only if the receiver has noted that session as unused | the sender's word that no Accept came. The Accept may have been lost and the receiver have booted, so a delivered message would be called lost. The age of the notes: that compares two clocks, one of which may have stood still |
| a ring's backlog | the program tells where it stopped | a note for each waiting loss. That costs a lock for each loss, and still leaves the messages between a write and its flush in doubt |
| how a program tells | two words of the ring's header, which an older service ignores | a field of the request to attach. Streams are attached ahead, in batches |
| the end's acknowledgement | a later message's tally | a frame of its own. An idle stream now repeats its ends with each epoch, and the receiver drops the repeats |
| doubt at a program | only the log has it | a `Late` event for an epoch that the program has never had, which may stop a crane |
| late messages in the sender's counts | a frame that says how far the receiver is checked | holding back the confirmation itself. A host waits for that before it begins a desk's next epoch |

## What stays

- **Hosts still keep some books.** `Queue::miss` puts a reloaded sender's last losses at the start of the next epoch, where a reader of plain frames gets them, and the Ended frame brings those in time for that.
  `carried.rs` covers a desk that crashes, and an epoch that ends before its count has come. To delete them would take frames from programs that read them today.
- A sender that [loses power](../bugs/limits/KL16-a-sender-that-loses-power.md), or dies together with its ring's program, cannot tell its last number. Nor can a linked endpoint that has no file.
- The receiver's list of ends in memory, `last_place.rs` and the marks for "may have more" are gone.

## The outside checker

The checker of the outside test of the core played 30 random ports of 20 s, with about 100 faults each, on crowded cores. 25 held with all its rules.

| runs | what broke | verdict |
| --- | --- | --- |
| 1 | a sender's outcomes were one short of its sends | a fault of the first fix of [XC4](../bugs/fixed/XC4-sender-does-not-count-late-messages.md), since mended |
| 3 | `lost_after_end` began below the reader's next number | it repeats losses after a crash, as [XC2](../bugs/fixed/XC2-crash-leaves-messages-in-hand-with-no-number.md)'s fix does. With that rule split, further runs named nothing that was delivered |
| 1 | three streams' last 34 to 40 commands had no number at their crane, in a run where control also changed with no command | **not traced.** Its record was not kept, and four more runs of that seed (26) held |

## What it costs

| for each | cost |
| --- | --- |
| message through a gateway, a tunnel, a ring or a host | nothing new |
| message that a linked program with a file reads or sends | one comparison and two stores, in its own thread |
| feed of a stream | two or three comparisons, and at a crane three stores |
| round of deliveries at a host | one more look into a table that it has just used |
| tally, four times a second | 4 to 8 bytes |
| epoch that follows an unconfirmed end | about 24 bytes in each control packet, for a second |
| stream | up to eight notes of 64 bytes, and two once the file is half full |

These are counted from the code, and were not timed.
