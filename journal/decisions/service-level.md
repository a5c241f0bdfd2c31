# A service level for every crane, and the port on one screen

**The problem.** At a4f87b33 only the worst 20 cranes had series, so no monthly report could be made. A crane that was dead for 30 s showed no loss.
`hawser status` took 313 lines for 12 cranes, and listed each once for every centre.

## The series

| option, for 4,000 peers with one stream | lines | bytes | a scrape |
| --- | --- | --- | --- |
| a4f87b33: the worst 20, written by hand | 1,376 | 0.1 MB | 111 ms |
| **those, and eleven for each peer, by prometheus-client** | 45,538 | 3.7 MB | 145 ms |

Each time is the median of five, with the snapshot; the second is of the test profile. With 40 peers both take 6 ms. Every series and type that a4f87b33 serves on `hawser init` is still served, with the same labels.
A scrape no longer copies the whole status to pick its worst peers. The library's `Collector` is used, and not its families of atomics, because the figures come from one snapshot.
Hop receipts are counted only for whole paths: for the worst peers too, they broke the limit of 1,500 series.

## The rules

A month's figure must join the centres, since each counts only the seconds in which it had control.

| rule | outcome |
| --- | --- |
| add up the centres' unavailable seconds | A crane that waits for a take counts at every centre, and a dead centre counts nothing |
| good seconds for each second, at most 1 | Not built. The counters move in whole seconds, so a rate over 4 minutes is off by up to 0.4%. The limit cuts off only the high side, and the promise is 0.1% |
| **each process's share of its own seconds, times the share of scrapes that it answered** | **Chosen.** It is exactly 1 for a flawless crane. A dead centre's time is known to one scrape |

A restart between two scrapes is therefore not counted, and a centre that only Prometheus cannot reach counts against its cranes.
G.826 calls time unavailable after ten bad seconds in a row. Here one is enough, since a crane stops long before that.

## The screen

A crane has one row, from the centre at which it is worst, so that a standby's broken links still show. Its streams follow only if it is the only one, or with `--crane`.
12 cranes at two centres take 27 lines.
