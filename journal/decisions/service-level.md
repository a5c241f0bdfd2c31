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

## Hand-overs

At d1d6d5e9 each host's window ended at its own scrape, and a restart was estimated from five minutes of rates. The figures are seconds charged, in promtool with made-up series.

| rule | a takeover of 1 s, at eight times in a window | a clean drain, with hosts scraped 30 s apart | 24 s of restart between two scrapes |
| --- | --- | --- | --- |
| one share for each window | 7.8 to 21.2 | 30 | 30 |
| **a share every 5 s, of the last two scrapes** | 1.5 each | 0 | 24 |

All hosts now lag by one scrape interval, so their shares add up. A host that has missed a scrape gets half of that interval, which is right on average. To give it none would charge every crash another half interval.
A restart between two scrapes is charged all that it has not counted. A hand-over at the very edge of a window can still cost a few seconds, since each window is cut off at 1.
The rule has twice the steps and more operands. Its cost in a Prometheus with 4,000 cranes was not measured.

## Desks

The service level stopped at the host, so a crash that left a desk black for 12 s scored 100%.

| option | outcome |
| --- | --- |
| join the desks' own series in the rules | Not built. It needs every desk scraped, and `hawser top` of the hosts would still say `ok` |
| each host judges its own desks | After a crash or a drain, the host that has the crane has never heard of the desk |
| **that, and a desk that gets nothing tells all its hosts** | **Chosen.** The crane's seconds and its row come from the one account as before. The rules are unchanged |

A dead recorder makes a second `bad`, and not `unavailable`, since the crane can still be driven.

## The screen

A crane has one row. It was from the centre at which the crane was worst, which after a take was the empty row of the standby. It is now the controller's, and adds what the others know.
Each host lists only its worst peers, so the command asks a second time for the cranes that a standby has listed. Its streams follow only if it is the only one, or with `--crane`.
12 cranes at two centres take 27 lines.
