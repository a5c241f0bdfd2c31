# Z10. Starved ends report needless lateness in spite of same_host

Status: a limit

**Found by** a review of the manual, the tests and the journal (a model).

**Played.** Two gateways with `same_host` carried 2,000 messages a second, and each was stopped at random for 10 ms to 1.2 s. Three runs of 20 s named 280 of 37,173 messages. 105 were late, and none silently. No claim was dropped.
Of the 27 reports that were looked at, each came after its message's `valid_until`, and before any later hand-over. So they were not the clock check's.

**Cause.** A gateway reads the clock before and after the call that hands a batch over. If the process is held up between those, it cannot tell whether that was before the hand-over or after it, so it names the batch.
Both happened: one such message was 333 ms old, and another 50 ms. The two runs of the first report left no record, so it is not proved that they had this cause.

**Test.** `a_datagram_that_ran_out_during_the_hand_over_is_counted_as_late`.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
