# VG8. The survey invents a dip on a steady thin link

Status: fixed

**Found by** the outside test of the fixes of monitoring, reloads and fleets (a model).

**How it showed.** A steady 1.5 Mbit/s with a queue of 1.5 s was said to fall to 1.0 for about 2 s, in 5 of 5 runs. Its rates were also printed as 1.6 and 1.8.

**Cause.** The steady probes were taken to have 0.4 Mbit/s of the link in every burst. They have that behind a queue that is already full, as in the first burst. While a queue grows they are spread out too, and the burst seems faster.

**Fix.** Each burst's rate is less what it took from them, for the capacity and the dips alike. The script now prints 1.4 each way, and no dip.

**What failed.** The same correction in the choice of the next burst's rate failed `clean_paths_behind_one_queue_…`, so the probing is as it was. The first guess, to leave out the first bursts, would have kept the rates too high.

**Cost.** None.

**Test.** `the_surveys_own_queue_on_a_thin_link_changes_no_rate` failed before, on the rates. `no_steady_thin_link_is_said_to_dip` has the script's link, its control, and four thinner links, each with two kinds of queue.
With the fix taken out it fails on the dip alone, at those four. The script's own link then dips only in the script's emulator.

**A second cause.** That test found that links of 1 Mbit/s or less, with queues of over 2 s, still dipped. A burst that overfills the queue also pushes steady probes out, and so seems faster than one that does not.
A dip is now judged without that share, which the lost probes show. `a_thin_link_that_loses_a_quarter_of_its_rate_is_said_to_dip` guards the other side.

| false dips, of 130 steady links of 0.6 to 3 Mbit/s | no loss | 3% in fades |
| --- | --- | --- |
| before | 19 | 20 |
| with the first fix | 12 | 14 |
| with both | 0 | 4 |

Those four have 0.6 or 0.7 Mbit/s, most of which the probes take, and queues of 100 ms or less. Two of them are new. They were not traced.
