# O3. A steady latency was cut to the sender's deadline, with no alarm
Status: fixed

**How it showed.** By reading; the guide said so. A receiver with a steady latency delivered early if its sender had a shorter deadline.

**Cause.** An epoch takes the shorter of the two deadlines, and the reassembler cut the latency to fit.

**Fix.** The receiver refuses such an Open. The Refuse frame has a new, optional byte for the reason. Both ends raise `deadline_too_short` once, and show the stream as `unmatched` with that
cause for as long as it lasts. The sender goes on asking, so a reload of either file mends it.

**Test,** which failed before: `a_deadline_that_would_cut_the_latency_is_refused_and_both_ends_say_why`.

**Cost.** Such a pair of files worked before, with the wrong latency, and now carries nothing. An older sender skips the new byte, and blames the name.

## The attack

By reading only. A receiver's own file cannot cause the refusal, since its latency is checked against its own deadline. A refusal uses up no stream number and ends no epoch, so the sender's next Open can succeed. An unknown reason reads as none.
**Not tried:** real processes of two versions.

It also read one small fault, which a third review proved and mended. If the sender removed the refused stream, the receiver still showed it as `unmatched`. It now forgets the refusal at the sender's closing Mark,
and counts that number as used, so that a late Open does not bring it back. `a_receiver_forgets_its_refusal_when_the_sender_removes_the_stream` failed before. It does not play the late Open.
