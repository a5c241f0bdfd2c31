# L1. One stall makes an end pause streams and raise `overloaded`

Status: fixed

**Found by** CI, in `every-fault-long`. The outside test of stress (a model) traced it, and proposed the fix.

**How it showed.** A centre at under half of its capacity raised the alarm after 15 of 16 stops of 500 ms.

**Cause.** `SIGSTOP` interrupts the poll, so the first turn after it is empty. `Line::end_turn` took that for having caught up, and forgot the stall. The next turn met the backlog with no excuse.

**Fix.** A turn that may rest keeps the stall that it has itself seen. Ends and relays share `Line`; a relay had the fault when its first batch was empty.
The simulator's stalls always struck within a turn, which is why it never showed this. `preempted.interrupts` plays the other kind.

**The judge.** It excused an alarm by the proxies' lateness, which says nothing of the end. It now samples each thread's time on the run queue and its core's stolen time, every 50 ms.
Two samples of the last second must each have lost over 25 ms. One stop excuses nothing, nor does one scripted stop with one such sample. A finding names the node and the phase.

**What failed.** The script failed once with the fix, on cores that it shared with builds, at a load of about 40. Its output was not kept. It gives its centre half of one core and needs that core to be otherwise idle, so a true overload is the likely cause.

**Cost.** A real overload that begins just after a long sleep is excused for one more turn. While a stopped end catches up it can still lose messages, by number: 0 to 3,789 of 43,000 in the script.

**Tests.** `a_stop_of_500_ms_that_interrupts_the_poll_raises_no_alarm`, `a_stall_outlasts_the_turn_that_ends_it_but_no_later_rest` and `a_stall_whose_first_batch_is_empty_makes_a_relay_refuse_nobody`. All three failed first.
