# U4. No loss is reported in time while every path, or the receiver, stands still

Status: a limit

**How it shows.** With all paths held for 225 ms, the receiver says `LinkDown` after 101 ms, and reports the first losses 4 ms after the hold ends. That fits the 12 late reports of the run with 400 cranes.

**Cause.** A loss is due within 100 ms of its deadline, which is 160 ms after its send.

**Why no fix can mend it.** While no packet arrives, a receiver sees the same whether the sender has sent a thousand messages or none. Any number that it reported could be invented. It can only say that the link is down, which it does.
A receiver that is not running can report nothing at all.

**Tests,** expected to fail: `losses_are_reported_in_time_while_every_path_stands_still`, `losses_are_reported_in_time_while_the_receiver_stands_still`.

The figures are of 2b92335.

[The manual](../../../docs/limits.md#what-no-transport-can-do) lists it.
