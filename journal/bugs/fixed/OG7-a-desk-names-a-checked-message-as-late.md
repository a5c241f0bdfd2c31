# OG7. After a crane's death, a desk names a checked message as late

Status: fixed

Found by [the outside check under load](../../runs/check-under-load.md) (a model), on real processes at f9080356. It is a wrong answer, though the message was on time.

**How it showed.** A desk drove through its host, and got 40 messages a second. Its crane was killed. The desk had said that all before 68 were checked, and 0.9 s later it named 67 and 68 as `late`.

It was seen once in 12 random runs. 42 directed deaths showed none, and none with 0.3.0.

**Cause.** The host tells one time twice: first as `unchecked`, and 0.8 s later as the start of its correction. Each frame rounds it down by up to 1 ms, and the desk converted each by that moment's clock bound.
So the second could come out 1 ms earlier, and name a message of that millisecond. At 40 a second, that is about one death in 50, which fits. A fall of the bound could also move a later `unchecked` time back.

**Fix.** The desk takes `unchecked` as 1 ms earlier, uses the same local time for a correction that begins no sooner, and never moves that time back over what is checked. A correction that truly reaches further back still does.

**Tests.** `a_correction_of_what_the_forwarder_has_not_checked_names_nothing_that_is_checked_here` and `what_is_checked_stays_so_when_the_bound_of_the_forwarders_clock_falls` failed before. Both run in virtual time. The run that showed it was not kept.
