# D15. A crane that sends more than its thread can take gets its losses reported late

Status: open

**How it shows.** On real processes, one crane of six sent more than its centre's thread could take. 763 and 3,339 of its losses were reported over 100 ms late, in two runs. With fc9a5e13 it was 2.
**So this is a regression of [the one line](../../decisions/one-line.md).** There is no test.

With half of the cranes parked, five innocent ones had only 60 to 82% of their video on time, against about 90% before. b6403fb8 ranks the large peers by size for that, but they still had only 67 to 94%, with 8,182 late reports.

[The manual](../../../docs/limits.md#stalls-and-overload) lists it.
