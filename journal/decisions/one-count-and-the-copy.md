# One count of a stream's messages

## The problem

A recorder must get a number for each message of its crane. A takeover or a drain broke that: in `program/api/counts.rs` the recorder had numbers for 402 of 1,043 messages after a host's death, and for 1,091 of 1,211 after a drain, a take and a restart ([CT1](../bugs/fixed/CT1-a-takeover-cuts-off-messages-with-no-number.md)).
The crane tells the true end of an epoch only to a peer that has had it, and only the desk knows how far it has come.

## The design

The first sender counts its messages across epochs, and each epoch names its place in that count. A host tells the same of its own epochs. The desk subtracts, and reports the gap as `lost_after_end`.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| who finds the gap | the desk, which outlasts the hosts | the next host, from a note of the desk. The desk may still get the old host's last messages after that |
| where the place goes | a frame of its own, after the epoch has begun | the Open. A host does not know then where a desk will join, nor a crane when its stream will come back from a drive |
| how the gap is reported | as the end of the old epoch | as the first numbers of the new one. Its first message would have to wait for the frame |

The frame is sent for about a second of each epoch, so a steady stream pays nothing.

## The copy for watchers

With a direct drive the host gets nothing from the crane, so the desk passes it all on. The host places each message by its count, whoever brings it, and its watchers keep one epoch through every switch.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| the copy's streams | one for all, in which each message names its stream and its place | one for each. A stored file with many streams could pass the limit of 32, and each would need its epoch's count first |
| the watchers at a switch | the same epoch | a new one each time, which is simpler. It happened by a fault of mine, and cost the recorder 241 to 387 messages at a change of desks |
| what the desk does not pass on | the crane tells its count in the control packets that it sends anyway, and the host keeps those numbers until their deadline | numbers that the crane skips on its connection to the host. They would be losses there, with alarms and incidents |
| a crane that nobody watches | no copy. The host asks for one in its note | always. The centre would then do nearly today's work |
| a new watcher's keyframe | the driver asks for it, when the host's note changes | the host. The crane takes RTCP only from its driver |
| the copy's priority | normal. It has a connection of its own, and is sent a turn after the driver's application has had it | low, which starts slowly on a path with no stated rate |

**What went wrong.**
- I read an epoch's count as a state. It was still there after the epoch's end, so the host took it for the next one's, and a recorder got up to 70 numbers twice. It is now told once.
- I took a count that is behind the copy for proof of a false copy. But a new driver's copy can overtake the crane's control packets. It is now judged only when no desk copies.
- The first watcher of a driven crane began at the crane's last word, and so with losses from before it came. It now begins with the copy.
- A stream that the crane restarts goes to the host until the drive has its epoch, and the driver got no numbers for those. The outside check found that.
- A desk that left a crane named its last copies as late by a correction. That also reached the watchers of its next crane, for numbers that they had as checked. I had seen it, and taken it for harmless; the outside check did not. The copy's epoch now ends there, and no correction reaches back before a stream's first copy.

**What it costs.** A watcher's messages go by the desk, within the same deadline, and the crane leaves no time for that. They also wait for the desk's `delivery`. A watcher trusts the desk's bytes, and a former driver's for 2 s more.
