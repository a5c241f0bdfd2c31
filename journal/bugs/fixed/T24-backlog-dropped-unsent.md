# T24. A long backlog is dropped unsent, and the sender is not told

Status: fixed

**Who found it.** A black-box test, on real processes.

**How it showed.** 20,000 messages of 200 bytes were sent in 0.6 s, with a deadline of 10 s, over a perfect path of 20 Mbit/s. About 7,000 were lost, with no `Shed`. What followed the first loss was held until its deadline.

**Cause.** A message was admitted by time alone. A full window gave up its oldest symbol, whether or not that had been sent.

**Fix** (`stream/send.rs`). A message is shed if it would push out a symbol that waits in a path's queue, and that no path has sent. A congested path that sends the newest first still gives up the oldest.

**Test.** `a_backlog_beyond_the_window_is_shed_and_all_the_rest_arrives`, which failed before the fix.

**Cost.** Nothing changes until the window is full. The backlog is still bounded, and the bound is now in `docs/runtime.md`. At that bound a symbol leaves the window soon after it is sent, so it gets few repairs, as before.

## The attack on real processes

By a black-box test, at 68912aa6. In 11 runs every message was accounted for.
