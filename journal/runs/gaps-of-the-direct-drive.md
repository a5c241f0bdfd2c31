# The gaps of a direct drive

`tests/failures/gaps.py --runs 3` with one crane, seeds 1 to 3, on "Number the start of a crane's next run at a desk that has missed it". It was the build with assertions, on three cores of a machine whose others were overloaded, and which stalled for up to 29 ms.
Each figure is the least and the greatest of three runs, and gaps are in ms. A case sends about 6,000 messages, and a long one 60,000.

| case | gap to the crane | to the desk | video missed | new epochs at the desk | gap to the recorder |
| --- | --- | --- | --- | --- | --- |
| `nothing` | 12–13 | 5–19 | 0 | 0 | 8–19 |
| `host-dies` | 15–26 | 6–21 | 0 | 0 | 1,085–1,122 |
| `host-restarts` | 18–26 | 13–20 | 0 | 0 | 429–467 |
| `host-stalls-30` | 13–31 | 18–19 | 0 | 0 | 31–35 |
| `host-stalls-100` | 13–16 | 6–9 | 0 | 0 | 103–109 |
| `host-stalls-500` | 13–14 | 7–19 | 0 | 0 | 511–515 |
| `host-stalls-1500` | 12–15 | 7–8 | 0 | 0 | 1,116–1,139 |
| `host-upgraded` | 12–15 | 6–8 | 0 | 0 | 72–94 |
| `all-hosts-die` | 11–14 | 4–9 | 0 | 0 | lasts |
| `all-hosts-stall` | 14–27 | 9–18 | 0 | 0 | 1,524–1,555 |
| `fibre-relay-dies` | 27–32 | 18–23 | 0 | 0 | 22–23 |
| `cut` | 26–31 | 18–22 | 0 | 0 | 18–21 |
| `cut-host-dies` | 24–25 | 17–21 | 0–3 | 0 | 1,105–1,176 |
| `cut-5g-relay-dies` | 24–34 | 18–22 | 0 | 0 | 18–26 |
| `cut-5g-relay-stalls-30` | 25–26 | 16–17 | 0 | 0 | 17 |
| `cut-5g-relay-stalls-100` | 23–25 | 16–33 | 0–76 | 0 | 16–37 |
| `cut-5g-relay-stalls-500` | 24–35 | 16–71 | 0–121 | 0 | 16–74 |
| `cut-microwave-relay-dies` | 24–26 | 17–25 | 0 | 0 | 17–29 |
| `desk-changes` | 21–31 | 6–17 | 0–4 | 2 | 7–47 |
| `cut-desk-changes` | 70–71 | 17–26 | 0–2 | 2 | 17–29 |
| `desk-dies-unseen` | lasts | lasts | 5,896–5,904 | 0 | 260–269 |
| `desk-dies` | 82–83 | 68–76 | 129–144 | 1 | 113–119 |
| `long-cut` | 26–35 | 24–29 | 0–6 | 0 | 25–31 |
| `long-cut-upload` | 29–45 | 23–31 | 0–19 | 0 | 23–35 |

No run had a wrong byte, a repeated message or a wrong controller. In each but the revocations, the recorder had exactly one number for each message that the crane had taken.

| bar | result |
| --- | --- |
| no host's fault costs a driver over 40 ms or an epoch, with all paths up | held in 27 runs: 31 ms at most |
| a change of desks: the command within 80 ms, and 180 in a cut | 73 to 75. **In a cut it is missed: 181, 183 and 204.** Both include the start of `hawser desk` |
| a recorder is back in 1.7 s after a host, and 0.3 s after a desk | 1.18 and 0.27 |
| no command 1 s after the relays have a revocation | the last came after 63 to 88 ms for a desk, and 30 to 75 for a host |
| at most 0.1% missed in a cut, with an upload | at most 0.03%. The upload got 3.1 to 3.2 Mbit/s |
| radio bytes at most 1.01 times those through a host | 1.628 to 1.630 times the messages, against 1.632 to 1.643 |
| relays' time at most 1.25 times | 70 to 80 µs a message, against 73 and 74. These runs were not alternate |

## A desk 8 ms away

One run each, with `--far`, two commits earlier.

| case | direct | through the host |
| --- | --- | --- |
| `long-cut-upload`: video missed | 0.03% | 0.48%, with an upload of 13.9 Mbit/s |
| the same at the recorder | **9.3%** | 0.06% |
| `long-cut`: video missed, and at the recorder | 0.03%, **9.5%** | |
| `desk-changes`: the gap, and the command | 51 ms, **160 ms** | |

The recorder's messages go 8 ms to the desk and 8 ms back, so those that need a repair come too late. The crane plans only for its driver. With the fibre up, the recorder missed none.
