# Metered paths, and `lean` under jitter

**The problem.** By default 5G carries 0.94 of the stream's bytes all day, which is 3 TB a month for 10 Mbit/s. `lean` should mend that, but it is a key of each stream,
spares the free microwave too, and failed with a little jitter on the fibre. Figures are from the simulator: the port's paths and 2,000 messages a second, for 15 s.

## `lean` under jitter

A report counted as overdue 6 ms after the least round trip. Each false alarm made both radios resend their live window. Then a second fault took over: a fast report
covers under ten packets, so one that a hop had swapped counted as a gap, and the fibre as flapping. The radios then carried all that they would after a cut.

| jitter on the fibre, each way | bytes on 5G before | the timeout learns | and two stray packets are no gap |
| --- | --- | --- | --- |
| 3 ms | 0.23 | 0.051 | 0.051 |
| 5 ms | 1.73 | 0.086 | 0.086 |
| 8 ms, where the default policy has 1.11 | 1.63 | 1.51 | 0.57 |

The timeout grows only as far as the next path could still resend in time. With no jitter it is as before. The price is that of `lean` itself: with 5 ms, 16 cuts lost 9 messages,
where the false alarms had kept the radios ready and none were lost.

A wrong guess: that the spread of the last eight round trips would do. It was not built, since eight fast reports span only 30 ms. To let a long timeout switch `lean` off was
rejected too, unmeasured: a few stalls of a host would do that for minutes.

## `metered`

[The manual](../../docs/scheduling.md#metered-paths) has the rule and its figures.

| question | choice | why |
| --- | --- | --- |
| Who must say it? | Either end. It is in the handshake's offer | The crane pays for what the centre sends, and only the crane's owner may know that. An unmetered path's handshake is unchanged. |
| Is an urgent stream exempt, as under `lean`? | No | Commands of 5 bytes took 118 GB a month that way. |
| Is its rate still proven beforehand? | Yes, for one copy | A radio with too little room would otherwise be found out after the cut. To prove all that a cut needs began again at each small rise of that need, and cost up to 0.13 of the fibre's bytes. |
| A quota with alarms? | Not built | A month's count must outlive restarts. Prometheus has that: `increase(hawser_metered_bytes_total[30d])`. |

**Left.** The control packets are most of what a slow stream pays: 100 messages of 100 bytes a second put 0.91 of their bytes on a metered 5G, against 1.98.
