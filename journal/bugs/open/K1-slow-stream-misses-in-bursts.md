# K1. A stream of under 600 messages a second misses 0.1 to 0.27%

Status: fixed in part

**How it showed.** With the fibre cut, 10, 100, 200, 400 and 1,000 messages a second missed 0.13, 0.20, 0.27, 0.10 and 0.025% at 2b92335. High priority still missed 0.12%. Real processes showed the same.

**Causes.**

1. The estimator left out every gap that spanned a deadline. On a slow stream every burst does, so a radio that lost 5% looked clean.
2. A burst that is counted in packets took a message and all its repairs, since fewer than 20 packets lay between them. That leaves 5% × 5% = 0.25%.
3. The plan gave a slow stream half a repair for each symbol, which needs many symbols in a window.

**Fix.** There is still one estimate, and a gap of up to 64 packets counts in it, unless it is the first on a clean path (`path/loss.rs`). When a cut has left only paths that may be lossy, each of them repeats every symbol of a stream of under 1,200 a second
at its last chance, if it has room (`schedule/after_cut.rs`). It also adds *filler*, until one and a half bursts fit in a window (`path/filler.rs`).
Filler is a Repair with no equation, so a relay, a pause and a priority treat it as the stream's own data. Both stop for a budget, congestion, an overloaded relay or a high load at either end, and when all paths are suspect.

**Tests.** `found/k1-*`, of which all but `k1-random-bursts` are the first cases; `filler_after_a_cut_takes_only_the_time_that_a_thread_has`; and those in the three source files.

**Measured** in the simulator with the fibre cut, as percent missed (wire ratio). The two columns have different seeds.

| messages a second × bytes | loss | before | after |
| --- | --- | --- | --- |
| 10 × 64 | bursts of 20 | 0.18 (82) | 0 (197) |
| 100 × 64 | bursts of 20 | 0.22 (11) | 0.004 (31) |
| 100 × 64 | random bursts | 0.13 (11) | 0.009 (42) |
| 400 × 200 | random bursts | 0.17 (4.2) | 0.009 (7.6) |
| 1,000 × 1,200 | random bursts | 0.067 (2.8) | 0.011 (4.1) |
| 400 × 200 | fades of 20 ms | 0.11 (4.3) | 0.037 (7.9) |

60 fresh random mixes of one to four streams had 132 slow streams. Those missed 0.003% on average, against 0.058%, and one was over 0.1%, against 27. The median mix sent 28% more bytes.
1,000 port days missed 0.0008% at a ratio of 3.06, against 0.0009% at 3.05. An earlier form passed 2,000 runs of the swarm from seed 613,000,000.

**Real processes,** one run of each case with that earlier form, in a debug build. It expected shorter bursts at first, and took 2 s to start under a moderate load. Stalls of the machine spoiled the timing of all five.

| case | slow streams missed | verdict |
| --- | --- | --- |
| `slow-alone` | 0.06 to 0.07%, three quarters of them in one stall of 42 ms | P7 spoiled for one stream |
| `cut-often` | 0.015 and 0.017% | held |
| `upload-at-cut` | 0.027 and 0.025% | held |
| `fades-10ms` | 0.019 and 0.022% | held |
| `random-bursts` | 0 and 0.028% | **P8 broken:** one status lost 19 in a row, which is 0.19% of its run |

**Cost.** Only after a cut: up to 2,000 packets a second (about 1 Mbit/s) on each path, and four copies of a slow stream in place of three. In fades the filler does not help, but the sender cannot tell them from bursts. The wire has a new form of Repair.

**Tried.**

- A second estimate, and control packets as filler, in the first trial. Those used up a relay's allowance for urgent records (D9).
- Filler whenever any path was suspect. A radio is so in each burst, and two tests of `overload` failed. So a slower path must have failed for 100 ms.
- Filler for video too. It gained nothing, and took `relays-add-the-repairs` over its limit of bytes.
- To count the first gap too. One short fault then made a clean path look lossy, and `found/S11-path-order-*` failed. The figures above are from before that exception.
- Repeats in place of dense repairs where bursts are short. `found/repairs-overtake-a-short-source` then missed 0.2%.

## The attack

**Found, by running: filler cost up to 25 times the misses that it saved.** It started at its full rate if the load was light, and again after each shortage. But a light thread has time for three times its packets,
and filler can be twenty times. A shared radio gives no sign at all before it queues. Now filler always rises over 2 s. After congestion, a high load or a relay's overload it comes back at half, and regains the rest within 30 s.

| percent missed after the cut, in the simulator | no filler (99ec7fc5) | first form | now |
| --- | --- | --- | --- |
| 20 cranes × 100 messages share radios of 8 Mbit/s, with a queue of 50 ms | 0.33 | 1.57 | 0.12 |
| the same in fades of 10 ms | 0.025 | 1.36 | 0.054 |
| 14 Mbit/s, with a queue of 500 ms | 0.27 | 1.15 | 0.12 |
| 80 cranes × 50 messages on a receiver's thread that was lightly loaded | 0.17 | 3.89 | 0.025 |
| 120 of them, so a moderate load | 0.15 | 0.058 | 0.075 |
| 80 on a sender's thread | 0.19 | 0.12 | 0.081 |

Each is one seed. With a rise over 1 s, the first row missed 0.66%. Tests: `found/k1-filler-fills-a-shared-radio.toml`, `filler_does_not_swamp_a_thread_that_had_a_light_load`, and one in `path/filler.rs`.

**Cost.** The first second after a cut has less cover. On 24 fresh mixes, slow streams missed 0.0046%, against 0.0028%, and none was over 0.1%.

**Still open.** With no room for filler, the bug is as before: about 0.2% on radios of 0.4 Mbit/s (`open/k1-radios-too-thin-for-filler.toml`), and 0.12 to 0.18% in a full cell. In fades filler gains nothing, and finding a full cell's limit
costs a little, as in the second row.

**Only read.** The receiver returns before its decoder sees filler, a relay does not buffer it, and the dissector reads no equation. Filler ends one window after a stream's last symbol, and a stream with a budget has none.
A liar can start it, but only up to its limits. Both ends count it as its stream's packet. So after a cut, a relay that passes only the filler of a stream of about 10 messages a second may go unnoticed. The other radio then already has a copy and a repeat.

**Second reading.** `a_sender_with_a_quarter_of_its_core_keeps_the_commands_from_the_start` is as strict: it keeps seed 1 and both limits, and adds three seeds. `found/k1-random-bursts.toml` fails at 99ec7fc5.
A case like `filler_after_a_cut_takes_only_the_time_that_a_thread_has` passes there, so that test only guards against too much filler.

**Not tried.** Real processes, the fuzzers, and a relay's overload, since simulated relays take no time. A relay tells of its load only when it already drops, so filler can still push a nearly full one over for a moment.

## Thin radios

Filler was held to a twentieth of a path, so it fell short on any radio of under 24 Mbit/s, however idle that was. It may now take up to half. It still leaves only when nothing else is due, and stops for congestion.
`found/k1-no-room-for-filler.toml`, with radios of 1 Mbit/s, misses 0.009%, against 0.18%. These are in random bursts of 20, on one fresh seed, as percent missed (wire ratio).

| radios | messages a second × bytes | before | after |
| --- | --- | --- | --- |
| 8 Mbit/s | 100 × 64 | 0.12 (22) | 0.007 (40) |
| 4 Mbit/s | 200 × 600 | 0.16 (4.8) | 0.017 (6.1) |
| 2 Mbit/s | 100 × 64 | 0.087 (15) | 0.014 (37) |
| 2 Mbit/s | 50 × 1,200 | 0.13 (4.9) | 0.14 (5.6) |
| 1 Mbit/s | 100 × 64 | 0.29 (15) | 0.066 (24) |

On radios of 0.5 Mbit/s that much filler missed 0.19%, against 0.15%: twenty of the smallest packets take 20 ms there, and the stream's own copy and repeat take over half of the path.
So a path of under 0.8 Mbit/s now gets none (`reported/no-filler-on-very-thin-radios.toml`). Before that last rule, 2,000 fresh runs of the swarm passed.
A large stream on a radio that has 60% of its `rate` of 2 Mbit/s missed 0.21%, against 0.17%.

`open/S9-thin-path-seed-91114544.toml` began to pass, by chance: on 60 other seeds it fails 41 times, against 43 before. A copy with twelve connections and the same limits fails every time: `open/S9-twelve-thin-paths-seed-91114544.toml`.

## On a busy host

`slow-alone` broke P7 at 05bc39f0, with 0.10 to 0.16% missed in three streams. Its paths carried about 400 packets a second, where full filler gives 1,300. All 40 cranes had the same shortfall, so the likely cause is the centre's load,
on cores that compilers shared: filler stops for a high load and comes back slowly, as it must. That was not proved. A later run with full filler held, at 0.010% or less. [K10](K10-video-misses-in-fades-of-15-ms.md#on-real-processes) has the other runs.

## A last reading

By a separate review, which ran nothing.

The slow start of filler shows no fault: its share stays between 0 and 1, and the times that a tiny share gives saturate.
The unit test's old demand, all filler at once under a light load, was the fault itself. The new one is as exact, but no longer covers which load stops filler; only the tests in `overload.rs` do.

Source files are under `crates/hawser-proto/src/connection/`. `found/` is in `crates/hawser-sim/tests/`.

The fuzz target `liar` parsed each repair that it recoded, and so stopped at filler, on its saved corpus. It now passes over filler, as a relay does. What it asserts of the ends is unchanged.

By reading only, a separate review found `liar` as strict as before fdb36bb2. It passes over only empty content, which `is_filler` also does for a repair; any other repair that does not parse still stops it, and no assertion changed.

## The attack on filler for thin radios

A separate review played 24 cuts with four or eight light streams on shared radios of 1 to 8 Mbit/s. In most, each stream was told the whole radio's rate. 10 missed over 0.1%, against 15 at 05bc39f0.
Five missed more than before, by up to 15 of 6,400 messages. The largest loss had eight streams that were each told 1 Mbit/s of a radio of 4. Nothing was changed.

**Since c538f867** there was no time for a further attempt.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A slow stream meets bursts of 20 packets, and the radios or the host have no room for padding | It misses 0.1 to 0.3%, and up to 0.8% on a host that stalls | Leave 1 Mbit/s of each radio free |
