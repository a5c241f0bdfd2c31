# N2. A slewed clock made messages silently late
Status: fixed

**How it showed.** A time daemon slewed the receiver by 5,000 ppm, and 1,006 messages were delivered 66 ms old with no alarm. At chrony's default limit, 75% were lost.

**Cause.** The clock bound allows 200 ppm, and the protocol's time was `CLOCK_MONOTONIC`, which daemons slew by up to a tenth.

**Fix.** `hawser_io::now` runs at the rate of `CLOCK_MONOTONIC_RAW`. All the processes of a host still agree on it. The kernel's timestamps are slewed, so a
datagram's age also allows for the slew while it waited (`hawser-io/src/arrivals.rs`).

**Tests.** `a_slew_does_not_change_the_clocks_rate`, `a_slew_while_a_datagram_waits_does_not_change_its_age`, `a_slew_while_a_socket_is_idle_does_not_age_its_next_datagram`.

**The first case.** `clocks.py slew_late` has no silently late message: those of 66 ms are numbered losses. `slew -83333` and `slew 5000 a` lose none. No real daemon was run.

**Cost.** A time daemon no longer corrects a crystal that is over 100 ppm off. Two ends with `same_host` must be upgraded together, or they drop that claim, with an alarm.
With `clock_error`, a fast slew of the wall clock by over 0.4 ms now drops the claim, as a step does.

## The attack

With the clock on `CLOCK_MONOTONIC` again, and no allowance for a slew, the first two tests failed. The third guards a limit of the fix itself, and was not seen to fail. The outside check's `clocks-slewed` held.
The arrivals' fixture was read again: its skew weakens no assertion. No real daemon was tried, nor a slew with `clock_error`.
