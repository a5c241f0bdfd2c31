# CL2. `valid_until` outlasted the deadline in a slew

Status: fixed

Found by the outside test of clocks (a model).

**How it showed.** At chrony's greatest slew, frames were valid until 64.6 ms of 60.

**Cause.** A future time was converted to `CLOCK_MONOTONIC` by the present difference of the clocks.

**Fix.** `allow_for_slew` takes a ninth off the time left, for frames and the libraries, and `late` is judged by that same time. It also adds an eighth to the age that is given to `send_at`.

**Cost.** Those two shares, also with no slew. The expiry is unchanged.

**Test.** `an_applications_times_hold_while_a_time_daemon_slows_its_clock_by_a_tenth`. It failed before the fix.

**Second reading.** The gateway's fixture took its expected time from the code under test, with a wider tolerance. It now works out the ninth itself, and keeps 1 ms.
