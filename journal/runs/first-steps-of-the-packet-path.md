# The first steps of the packet path, at full size

`hawser lab scenarios/scale/250-cranes-….toml --interface ring`, by turns with d1d6d5e9, three fresh seeds, on an AMD EPYC virtual machine of 32 cores. Times are µs a message. No run had a breach.

## e7000dc7, which has the steps that were taken back

Runs of 13 s, with up to 2% of the time stolen.

| | d1d6d5e9 | e7000dc7 | ratio of the medians |
| --- | --- | --- | --- |
| `both-ways`: the centre | 10.74, 10.88, 10.71 | 10.08, 10.04, 10.03 | 0.93 |
| all roles | 33.6, 34.0, 33.5 | 32.7, 32.4, 32.1 | 0.96 |
| missed, % | 0.65, 1.02, 0.28 | 0.064, 0.90, 0.013 | |
| with 128 cranes: the centre | 9.54, 9.32, 8.42 | 8.25, 7.99, 7.90 | 0.86 |
| missed, % | 0.0055, 0.0053, 0.0045 | 0.0074, 0.0056, 0.0064 | |
| `trunked`: the centre | 10.73, 10.79, 10.64 | 10.40, 10.35, 10.26 | 0.96 |
| all roles | 30.7, 31.1, 30.4 | 29.5, 29.3, 28.9 | 0.95 |
| missed, % | 0.75, 0.17, 0.62 | 0.063, 0.035, 0.028 | |

With 128 cranes the new build missed more in all three pairs. That is not traced. The applications' time was level, at 4.2 to 5.3 µs.

## 24460d83, which has the product's packet path

Runs of 14 s. Up to 21% of the time was stolen, and the builds missed 0.8 to 46%, so these show little.

| | d1d6d5e9 | 24460d83 | ratio of the medians |
| --- | --- | --- | --- |
| `both-ways`: the centre | 10.68, 9.24, 10.32 | 10.07, 9.18, 9.91 | 0.96, inside the old range |
| all roles | 33.2, 28.0, 32.4 | 33.0, 28.7, 32.1 | 0.99 |
| `trunked`: the centre | 10.60, 10.79, 10.71 | 9.63, 9.60, 9.99 | 0.90 |
| all roles | 29.9, 31.0, 29.9 | 27.7, 27.1, 28.1 | 0.93 |
