# Q15. The survey's lines swap the directions in a port's files

Status: fixed

Found by the outside test of watching (a model).

**How it showed.** On a link of 35 ms up and 18 down, video came up to 65 ms old, with no report.

**Cause.** `min_delay` and `min_delay_back` go by role. The survey took the crane for the initiator, and a port makes it the responder.

**Fix.** It prints one `min_delay`, the smaller direction's, and names no roles. The verdict is played with that value.

**Rejected.** To print a port's roles would move the fault to the files of `hawser init`.

**Cost.** The slower direction claims less than was proved. Both values are still in `survey.toml`.

**Test.** `the_printed_claims_are_true_whichever_end_is_the_initiator`.
