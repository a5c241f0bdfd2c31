# U5. A survey records no fade during its bursts

Status: open

**How it shows.** In an outside check, a blackout of 3 s was recorded as 1.5 s. Losses in the 1.5 s from each burst's start are put down to the burst. Stalls of the hosts do count there. There is no test.

**A lead.** Count a silence that is longer than the burst's queue can explain. Also keep the recording when the listener restarts, as Ctrl-C does.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
