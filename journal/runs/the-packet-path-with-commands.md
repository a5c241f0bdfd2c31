# The packet path with commands, at full size

`hawser lab scenarios/scale/250-cranes-….toml --interface ring`, by turns with d1d6d5e9, three fresh seeds, on an AMD EPYC virtual machine of 32 cores. Times are µs a message.
f9080356 has [long turns](../decisions/turns-in-both-directions.md), [heads and deliveries](../decisions/heads-and-deliveries.md), [riding repeats](../decisions/riding-repeats.md), the urgent socket and the trunk receipts.
`both-ways` ran for 24 s and `trunked` for 14 s, with the cut after 10. Up to 3.4% of the time was stolen. No run had a breach.

| | d1d6d5e9 | f9080356 | ratio of the medians |
| --- | --- | --- | --- |
| `both-ways`: the centre | 11.09, 10.87, 11.03 | 8.21, 8.26, 8.38 | 0.75 |
| the cranes | 14.42, 14.37, 14.42 | 13.84, 13.94, 14.32 | 0.97 |
| the relays | 8.35, 8.33, 8.24 | 8.63, 8.69, 8.65 | **1.04** |
| all roles | 33.9, 33.6, 33.7 | 30.7, 30.9, 31.4 | 0.92 |
| video missed, % | 2.5, 0.57, 4.8 | 0.034, 0.046, 0.051 | |
| commands missed, % | 0.18, 0.078, 0.78 | 0.065, 0.077, 0.065 | |
| commands' median, ms | 30.4, 29.8, 29.6 | 30.1, 30.0, 30.2 | |
| `trunked`: the centre | 10.55, 10.51, 10.49 | 10.14, 10.23, 10.09 | 0.96 |
| all roles | 30.4, 30.5, 30.4 | 28.3, 28.5, 28.5 | 0.94 |
| missed, % | 1.0, 0.49, 1.1 | 0.038, 0.091, 0.097 | |

This machine is nearly full with 250 cranes, so d1d6d5e9's misses are probably those of overload. They do not show that the protocol misses less.
The applications' time was not taken down.

## 3775f3e0, after the fixes that the full tests asked for

Runs of 13 to 20 s on three other seeds, with up to 2.9% of the time stolen, and no breach.

| | d1d6d5e9 | 3775f3e0 | ratio of the medians |
| --- | --- | --- | --- |
| `both-ways`: the centre | 11.01, 10.89, 10.89 | 8.27, 8.22, 7.84 | 0.75 |
| the relays | 8.48, 8.38, 8.41 | 8.68, 8.84, 8.54 | **1.03** |
| all roles | 33.8, 33.6, 33.7 | 31.2, 31.2, 30.5 | 0.93 |
| video missed, % | 2.7, 0.20, 0.039 | 0.096, 0.023, 0.014 | |
| with UDP gateways: the centre | 13.46, 13.20, 13.17 | 11.47, 11.39, 11.10 | 0.86 |
| video missed, % | 10, 4.2, 13 | 0.63, 1.2, 0.31 | |
| `edge`: all roles | 31.4, 31.1, 30.3 | 29.0, 29.2, 28.3 | 0.93 |
| missed, %, where 0.03 pass | 1.1, 0.27, 0.091 | 0.061, 0.40, 0.058 | |
| `both-ways` with `--pps-per-thread 100000`: video missed, % | 36, 25, 29 | 23, 22, 13 | |

So neither build carries 64 cranes on a thread of this machine.

## What the steps have shown

The plan's estimates were too high. Relays that skip what the centre has halve its bytes while the fibre is up, and save 2% of its time. Rarer ticks left messages silently late.
The way in is 3.5 µs beside a floor of 1.3, in seven parts of 0.2 to 0.4 µs each, nearly all of them cold lines. So no further single step is in sight that gives a tenth.

Not tried at full size: between 32 and 64 cranes on a thread, and huge pages, which gave 0.27 µs for 20 MiB.
