# KL12. Takes alone made a crane log delivered commands as `unreported`

Status: fixed

Found by the outside test of the fixes of numbers (a model), on real processes.

**How it showed.** A stream rested through twelve takes, and the crane logged 18 old numbers twice.

**Cause.** An idle sender tells its end with each epoch, and the empty epochs pushed that one's note out first.

**Fix.** The notes of ends that have been told have room of their own.

**Cost.** Up to eight more notes for a stream.

**Test.** `an_end_that_an_idle_sender_tells_through_many_takes_is_never_put_in_doubt`.
