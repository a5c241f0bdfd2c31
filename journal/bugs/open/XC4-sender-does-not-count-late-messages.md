# XC4. The sender counts no loss for messages that the receiver has named late

Status: open

Found by the outside test of the core (a model), on real processes.

**How it shows.** A stream falls silent after a queue. The crane names 50 commands late, and the centre has none as lost.

**Cause,** from reading. A tally's losses are taken only out of newly confirmed messages.

**Fix to try.** Let the tally say how many were named after their confirmation, and count those at once. No fix has been built.

[Its script](../../../tests/open-bugs/streams/xc4-the-sender-counts-late-messages-as-received.py) is expected to fail.
