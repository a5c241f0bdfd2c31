# O12. 4,000 cranes missed 1.7%

Status: open

**How it shows.** The whole port was run once, for 60 s at 03499c7. It missed 1.70%, the worst crane 63%, and 168,607 losses were reported late. No safety promise was breached. 1,008 cranes missed 0.42% at f9bbffd. [The runs](../../decisions/scale.md#the-whole-port-at-03499c7) have the details.

**Cause.** Most misses came in seconds in which a host stalled: without those it missed 0.016%. That is evidence and not a pass. D1 and D2 make a stall cost more than it must, and may be part of it.

**Lead.** Mend D1 and D2, and run it again on machines that do not stall. It has not been run again.

No test on one machine can show it, because the run needs about 350 cores.

[The manual](../../../docs/limits.md#stalls-and-overload) lists it.
