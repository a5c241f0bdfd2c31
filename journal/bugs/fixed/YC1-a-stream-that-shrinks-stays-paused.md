# YC1. A paused stream whose messages get shorter stays paused

Status: fixed

Found by the outside test of the core (a model), on real processes.

**How it showed.** Messages grew from 1 to 60 kB for 4 s, and the centre paused them. At 1 kB again, all were still lost after 20 s, though the thread had room.

**Cause.** Whoever had paused a stream scaled its old packets by its count of messages. Marks have no sizes, and a paused gateway or ring read no message, so nobody knew. A sender that paused its own stream had the same fault.

**Fix.** A paused sender reads a sample, until a long message shows that nothing has changed (`lengths.rs`). It tells the result in a Longest frame, and the receiver believes a lower figure at once.
The script's stream is now whole from 500 ms on.

**Cost.** A frame of about 4 bytes beside each Mark of a paused stream, and a sample in each 80 ms. Both only for a stream that has had a message of more than one packet.

**Test.** `a_paused_stream_whose_messages_get_shorter_is_whole_within_500_ms`, at both ends. With no lengths noted, the stream lost all 1,015 messages of the second after.
