# N1. After the receiver's host was suspended, old messages were delivered as fresh
Status: a limit

**Proof.** An application that compares a kept `valid_until` with `CLOCK_MONOTONIC` reads the same two numbers with and without a suspension. `CLOCK_BOOTTIME` in the frame would silently disable
the check of every existing program on a host that has ever slept.

**The safe default.** The libraries' expiry counts suspensions, and a gateway sends `late` after waking. The four expected failures demanded the impossible. In their place are
`the_manuals_recipe_drops_a_message_that_was_kept_through_a_suspension`, `a_time_from_just_after_a_suspension_is_never_made_younger` and `a_frame_that_waited_through_a_suspension_is_followed_by_its_late_frame`.

**How it showed.** The host slept for 2 s. Then 10 to 15 messages were delivered 2 s old, and nothing named them as late.

**Cause.** The protocol's time was `CLOCK_MONOTONIC`, which stands still while the host is suspended. What waited in a socket or a decoder did not age.

**Fix.** `hawser_io::now` counts the time asleep (`hawser-io/src/elapsed.rs`). Every driver and adapter reads that one clock. Applications still give and get
times on `CLOCK_MONOTONIC`, so those are converted: `valid_until`, `time_ns` and the time given to `send_at`. A time for `send_at` that may be from before a
suspension is taken to be from before it.

**Tests.** `the_clock_counts_each_suspension`, `an_applications_time_from_before_a_suspension_is_older_by_it`, and on a real process `a_message_that_waited_in_a_suspended_receiver_is_lost`.

**The first case.** `clocks.py suspend`, `suspend 50ms` and `suspend ordered a` have no silently late message, and no alarm. No real host was suspended.

**Cost.** A reading of the time reads three of the kernel's clocks. The first `send_at` after waking may lose its message, if no thread has read the clock since.

## The attack

**Open.** A `valid_until` that an application keeps through a suspension does not run out, because it is on `CLOCK_MONOTONIC`. No value on that clock can. Only another clock in every
interface would mend it, and every application would then have to change. Expected failure: `a_time_that_an_application_keeps_through_a_suspension_has_passed`.

With the time asleep left out of the clock, both unit tests failed. The test on a real process still passed, since the fix of N11 also loses that message. It now demands that there is no `drift_exceeded` too, and fails without the fix.

**The changed tests** were read again. The log's format test is as strict, with its new neighbour. The gateway's fixture allows 1 ms in `valid_until`, since each conversion reads the clocks; every other field is still exact.

## The second attempt

**Fixed for Rust, C and Python.** A message has an expiry on Hawser's own clock, which can be kept: `Message::expiry`, `hawser_has_expired` and `Message.has_expired`. `valid_until` is unchanged, so no application breaks, but one must ask the expiry to gain.
C's event has one more field, at its end. Test: `an_expiry_that_is_kept_through_a_suspension_has_passed`, from C.

**No fix for a kept number on `CLOCK_MONOTONIC`.** The application compares two numbers and calls nothing. Both are the same with and without the suspension. That leaves a gateway's frames, whose readers would break on another clock.
Such an application can see a suspension itself, as [the guide](../../../docs/clocks.md#from-where-to-where) says.

One more review covered this, and found no fault. The library allocates C's event, so older programs are not affected by its new field; a new program can check `size`. No real host was suspended.

## The third attempt

**A gateway's frames are no longer silently late.** At its first upkeep after waking, within 50 ms, a framed gateway names as `late` what it handed over in the last deadline before the suspension. Test:
`a_frame_whose_time_stood_still_in_a_suspension_is_named_as_late`, on a real process with simulated clocks. **Cost:** the report comes behind the messages, and also names those that the application had used in time.

The proof for a kept number was read again, and holds. No fix is left to try.

## The attack on the third attempt

By a separate review. With the check taken out, the test on a real process fails, so it holds the fix.

One fault was found: if a new epoch began before the first upkeep after waking, the old epoch's messages were not named in their own epoch. The gateway now also looks before each event of the connection.
Test: `what_a_suspension_has_made_late_is_named_before_the_next_epoch`, which failed before.

By reading: a gateway remembers 6.4 s of a busy stream, so with a longer deadline older frames are not named. No real host was suspended.

## The findings that had no test

**Long deadlines are mended.** With a deadline of 10 s, the frames of 3.6 s were still valid and not named. A run of messages now lasts long enough for the 128 runs to cover the most time that any message had left.
Test: `a_message_is_remembered_for_as_long_as_it_is_valid`, which failed before. **Cost:** with a deadline of over 6.4 s, a report names runs of more than 50 ms. No second review has attacked this.

The others are expected failures now.

| finding | why it stays | test |
| --- | --- | --- |
| The report comes behind the message | The message is in the application's socket before the suspension, and nothing can overtake it there | `a_frame_that_waited_through_a_suspension_is_named_before_it_is_read` |
| It also names what was used in time | A gateway gets nothing back, so a used message and one that is still held look the same | `a_frame_that_was_used_before_a_suspension_is_not_named` |
| The first `send_at` after waking may lose its message | Between two readings of the clocks, nothing says when the host slept. So the time may be from before that | `a_time_from_just_after_a_suspension_is_not_made_older_by_it` |

## The attack on real processes

By a black-box test, at 68912aa6. With a long deadline, all 5,347 messages that a suspension had outdated were named. The build before left out 505 of 1,600.

## The package refuses the suspension

The proof covers a host that sleeps, but an endpoint's host need not. `sleep.target` now requires `hawser-awake.service`, which fails while an endpoint's unit is active.
`the_units_work_under_a_real_systemd` reaches that target with no endpoint, and cannot with one. No real host was suspended.
A second version of the frame was not built: it would help only programs that change, and those have the manual's recipe.

[The manual](../../../docs/limits.md#wrong-answers) has what is left.
