# Telling applications how far deliveries are checked

**The problem.** The check for hidden pauses spoke only when it found a fault. So an application could not tell a message that had passed from one that still waited, or never would be checked.
That is so while no report gets back (CL4, Z1), and after a receiver's crash (CL5, Z2). Two clocks cannot tell CL4's history from a harmless one, so to name its messages would name all of `promises/no-feedback` too.

**The design.** The protocol gives one fact for each epoch: what was handed over before this time is checked. `runtime/checks.rs` turns that into a number, where the hand-over happens: in a gateway's ledger, or in the reader's own library.
A ring has the time in its header, and in a record when the next epoch begins.

| option | verdict |
| --- | --- |
| An event in the libraries | Not built. It would wake each reader up to 50 more times a second. A call that asks costs nothing until it is made, so it needs no switch |
| A new kind of frame by default | No. The released manual did not tell programs to ignore unknown kinds, and its `Frame::parse` refuses them. A program that does not read the frame gains nothing from it, so `checked = true` asks for it |
| The two zero bytes of each message's frame | No. They could never cover the last messages |
| A line of the log each second by default | No: 4,000 lines a second at a centre. By default the log has only the start and the end of a stall |
| A bus message by default | No. They pile up on a bus that nobody reads |

**What reading showed on the way.** The protocol withheld a correction if the sender fell silent after the last delivery was confirmed, so that waiting messages were not lost. A mark would have passed what was read meanwhile.
Now those reads are named when the sender is heard again, and stay unchecked for good if it never is. The waiting messages are still kept.

**Limits.** After a clean end, the check waits for the deliveries and not for the reads. So a message that is read after the last report stays in doubt.
