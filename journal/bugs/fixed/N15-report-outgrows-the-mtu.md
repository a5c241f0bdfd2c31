# N15. A report outgrows the least MTU

Status: fixed

**How it showed.** With 8 paths and 2³⁰ packets on each, a control packet was 614 bytes. With stream frames it was worse: 690 bytes with 6 paths. The least `mtu` is 576.

**The cause.** A report has eight growing counters for each path. Nothing limited its size, and the last stream frame was added without a look at its length.

**The fix.** The frames of a packet have at most 482 bytes. A report leaves room for one stream frame. The paths that do not fit follow at once in another packet, whose report names its first path.
To cut the counters short would have changed every session after its first gigabyte. This changes only the packets that were too long.

**The test** is `control_packets_of_an_old_session_fit_the_least_mtu_and_report_every_path`, with two real ends whose counters are moved on. It fails without the fix.
It stands for the first case, which built one whole report by hand, and so cannot show a report in parts.

**The cost.** Three bits of the report's flags. An older end would take a second part for the first paths, so upgrade both ends together. An old session with many paths sends up to twice as many control packets, whatever its `mtu`.

## The attack

A separate review found two faults, both only with a report in parts. Both were shown by a failing test, and are mended.

- **One path could take the others down.** A part was ignored if any newer control packet had come. So if the quickest path dropped only the first part, the copies on paths 25 ms slower never counted, and four of them went down.
  Now each path takes its own newest entry, from any part in any order: `a_quick_path_that_drops_one_part_of_each_report_takes_no_other_path_down`.
- **An honest relay could be quarantined.** The check of equations that name the future read a second part as if it began with the first path: `a_part_of_a_report_answers_only_for_its_own_paths`. The attack on that check found it too, and mended it.

Not tried: a report in parts on real processes. The two fixtures that gained `first_path: 0` are as strict as before, and the test with two real ends is stricter than the first case.

**A third review** read how an overtaken report is used, and found no fault: each path takes only an entry that is newer than its last. The changes to `Ends` weaken no assertion.
