# O12. The whole port has not passed

Status: open

**How it shows.** 4,000 cranes were run once, [at 03499c7](../../decisions/scale.md#the-whole-port-at-03499c7). They missed 1.70%, the worst crane 63%, and 168,607 losses were reported late. 1,008 cranes missed 0.42% at f9bbffd.
[For 0.3.0](../../runs/whole-port.md), on machines that stalled more, 1,008 missed 4.0% and 30%. [For 0.4.0](../../runs/the-port-at-0.4.md), 1,008 missed 3.1% and 4,000 missed 5.4%. Their messages that no stall struck kept 99.9%, but not at the worst crane.

**Cause.** Most misses come in seconds in which a host stalls. That is evidence and not a pass. With the fibre cut, a stall costs up to twice its length.

**Lead.** Run it on machines that do not stall.

No test on one machine can show it, because the run needs about 350 cores. `scripts/lab-port` plays it on many, and `--stall-ms` gives it [a verdict for each message](../../decisions/a-verdict-for-each-message.md).

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A whole port runs on virtual machines that stall | [It misses far more than 0.1%](../../../docs/performance.md#the-whole-port), and reports losses late | Use real cores, and [try one machine at full load](../../../docs/performance.md#sizing) |
| Several faults come in quick succession, on a host that stalls | Cranes that they do not strike have missed 0.4% | Use real cores |
