# When a crane leaves a silent driver

**The problem.** 250 direct drivers had five new epochs on machines that stalled for up to a second. Five tests of drives failed in the same way on crowded cores.

**It is by design, and no host has a part in it.** Watchers get their copy from the driver. So a crane that has not heard its driver for 200 ms sends to its host instead, and that ends the driver's epoch.
Every message still gets its number. The crane cannot tell whether the desk, the paths or it itself has stood still.

**What changed.** With a longer deadline than 200 ms, the switch threw away messages that would have been in time. A stream now waits for its deadline, up to 1 s. At 60 ms nothing changes.

One real process was stopped, with deadlines of 1 s. These are the driver's new epochs, in one run each:

| stopped | for 100 ms | 400 ms, before | 400 ms, now | 1,500 ms, both |
| --- | --- | --- | --- | --- |
| the desk | 0 | 1 | 0 | 1 |
| the crane | 0 | 1 | 0 | 1 |
| the only relay | | 1 | 0 | 1 |

**The cost.** When a driver dies, the watchers of such a stream miss up to 1 s in place of 200 ms. That is why the wait has a limit.

**Not built.** The driver could keep its epoch and get a gap, as watchers do. The crane's application would then have epochs that differ from the driver's. A gap of 200 ms has tripped the crane's watchdog anyway.
