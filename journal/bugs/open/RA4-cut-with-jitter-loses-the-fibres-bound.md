# RA4. Cut with jitter loses the fibres bound

Status: open

**Found by** the outside test of the core (a model).

**The case that fails.** 16 connections with no claim (as `init` and `fleet` write them). The radios have JITTER ms of jitter and lose 5%. The fibre is cut for 12 s. Its last sample should loosen by only 0.2 ms a second (clocks.md, A long cut). With --control the radios have no jitter.

**Cause.** Probably `quickened` in `clock/handicap.rs`. That is from reading.

**Fix.** There was no time to try one. On the seeds 1 to 4 the script showed it once at c538f867, and not on a later build. That is too few runs to close it.

**Test.** [Its script](../../../tests/open-bugs/stress/ra4-cut-with-jitter-loses-the-fibres-bound.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
