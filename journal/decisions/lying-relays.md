# A relay that lies

The promise: a relay with valid hop keys never causes wrong data, and after a second is no worse than its path being cut.
The first half held from the start. The second did not, and the largest gap had nothing to do with cryptography.

## The design

A relay can write only one thing that the decoder takes: a recoded datagram. Sources, repairs, heartbeats and reports carry an
end-to-end tag, so changing one is the same as dropping it. That leaves a liar three tools: false mixes, dropping and delay.

- Whatever the decoder solves has to open under the epoch's key, so a false mix is never delivered.
- The receiver keeps the sender's repairs while it has rows, and adds them again after a false result.
- A relay is shut out on proof alone: it was the only relay in a false result, or one of its mixes fails against the symbols
  once they are known.
- Dropping and delay are left to the sender's steering, which must treat a sick path no better than a dead one.

## How it is tested

`crates/hawser-sim/tests/adversity/liars`. The liar is an honest `Relay` whose output is rewritten and tagged again with
keys that the test works out from the specification, so the protocol has no hook for it. Every delivery is checked against what
was sent and when.

At the promised losses a cut costs almost nothing, so nothing can be compared: with 12% lost in bursts of 20 on every path, the
cut fibre still missed 0.000%. The comparison therefore runs in a storm, where *every* path loses 10% in fades of 20 ms. The fades
fall at the same times in every run of a seed. With losses counted in datagrams, chance alone moved the result severalfold.

Percent missed, from one second after the relay turns; 10 seeds and 200,000 messages for each figure, at 08c7e24:

| the relay's lie | on fibre | on 5G | on microwave |
| --- | --- | --- | --- |
| **the path cut** | **0.337** | **0.163** | **0.136** |
| wrong payloads | 0.334 | 0.163 | 0.135 |
| a wrong payload in a hundred | 0.005 | 0.002 | 0.012 |
| wrong coefficients | 0.003 | 0.165 | 0.137 |
| wrong numbers | 0.022 | 0.012 | 0.066 |
| wrong epochs | 0.042 | 0.013 | 0.057 |
| wrong timestamps | 0.336 | 0.048 | 0.053 |
| wrong heartbeats and reports | 0.008 | 0.000 | 0.021 |
| wrong standings | 0.004 | 0.004 | 0.004 |
| wrong kinds | 0.088 | 0.076 | 0.136 |
| replays | 0.036 | 0.118 | 0.136 |
| false mixes | 0.065 | 0.057 | 0.092 |
| false mixes, 5 a second | 0.005 | 0.005 | 0.004 |
| false mixes that name the future | 0.061 | 0.057 | 0.092 |
| a source withheld, and a false one to solve it | 0.006 | 0.004 | 0.010 |
| all data dropped | 0.338 | 0.164 | 0.136 |
| 45% of data dropped | 0.077 | 0.042 | 0.077 |
| 15% of data dropped | 0.009 | 0.007 | 0.042 |
| sources dropped | 0.334 | 0.038 | 0.041 |
| data 18 ms late | 0.040 | 0.027 | 0.118 |
| data 55 ms late | 0.316 | 0.166 | 0.140 |
| everything 45 ms late | 0.030 | 0.163 | 0.140 |
| reports 45 ms late | 0.026 | 0.000 | 0.005 |
| dropping by turns of 150 ms | 0.211 | 0.083 | 0.095 |
| dropping by turns of 700 ms | 0.066 | 0.143 | 0.090 |
| dropping for 100 ms in each second | 0.019 | 0.030 | 0.040 |
| false mixes by turns of 700 ms | 0.021 | 0.046 | 0.070 |

`cargo test -p hawser-sim --test adversity -- --ignored --show-output` makes the table. No lie is more than 0.004 of a
percentage point above its cut. The lies that start from a source bite mostly on the fibre, which carries nearly all of them.

## What broke

**A sick path was worse than a dead one.** With three paths alive the sender spent its everyday load, whatever they lost; only a cut
made it spend more. So a liar did best by staying just alive. Percent missed, 3 seeds:

| | before | after |
| --- | --- | --- |
| fibre cut | 0.36 | 0.35 |
| fibre drops 45% | 1.15 | 0.09 |
| fibre drops everything by turns of 150 ms | 0.93 | 0.26 |
| 5G cut | 0.17 | 0.16 |
| 5G drops 45% | 1.09 | 0.09 |
| 5G delays only the reports | 0.41 | 0.00 |

Now, while the quickest path loses over 0.5%, the others also carry what they would without the lossiest (`doubted` in `plan.rs`). It costs
nothing while the fibre is clean, and the `frontier` scenarios did not move. It cost 0.045 of the wire ratio in `5g-cut` and `microwave-cut`,
0.08 in `relay-crash` and 0.31 in `hostile`.

The first version looked only at *working* paths, and left a liar that drops all data worse than a cut: 0.45% against 0.37% on the fibre and
0.31% against 0.20% on 5G, over 30 seeds. My guess was that the liar got the sources when both honest paths faded at once. Distrusting a
path on trial changed nothing (0.45%, 0.32%), and was thrown away. The cause was that a liar on trial counts as alive, so an honest path that fell silent for a moment was
planned as one of three and not one of two. Counting every path that is not given up closed the gap (0.36%, 0.20%).

**A false mix cost the true repairs that it was mixed with.** The test withholds a run of 10 to 58 sources on a stream's only path, and sends
one false mix of them. Messages missed over 17 runs:

| | missed |
| --- | --- |
| no lie | 60 |
| the spoiled rows are dropped, as at first | 449 |
| the sender's repairs are added again | 262 |
| and the symbols that they name are remembered | 60 |

My first test of this passed with the fix taken out, since three paths hid the damage. The one that replaced it found the third row:
by the time a lie shows, the oldest symbols of the kept repairs had been forgotten. The price is one copy of each repair that names a missing symbol.

**A liar could get out of gaol, and could put an honest relay in.** Audits were made on arrival, and a mix that matters names a missing symbol, so it
could not be audited. Such a liar was only ever suspected, for 250 ms and then twice that: six times in 11 s. Suspicion also shut out any honest relay
that shared a row. Now a mix is kept and audited when its symbols are known, and suspicion only brings more audits. In the same test the liar is
shut out once, within the second, and stays out.

**A pool shunned its honest relay too.** After leaving a liar, the path was still on trial and still shut out, so the sender shunned the next relay and went
back: 25,460 datagrams to the liar in 20 s, and now none. A path that is mending is no longer failing, a sentence does not follow the stream to another
relay, and a spare's recoded datagrams are ignored.

## Pools, with honest relays

Each is on one clean path, so that no other hides a miss.

| scene | at first | now | the change |
| --- | --- | --- | --- |
| add, drain, upgrade and remove relays | 0 missed | 0 | |
| a full relay gains room for one of the streams that wait for it | 245 missed | 0 | a sender asks for room, and moves when it is promised |
| a relay is unlisted without being drained | 213 missed | 0 | each end keeps it while the stream goes through it |
| a relay dies, leaving exactly room for all | a stream with no relay | all placed in 1 s | spares' places no longer follow `max_streams`; hellos take no room; a refusal is told at once |

Streams leave a dead relay after 134 to 153 ms, on any of the three paths. With no pool, and 16 streams at the brief's losses, after outages of 40 ms to 6 s:

| worst time until the relay carries | fibre | 5G | microwave |
| --- | --- | --- | --- |
| half its streams, having returned empty | 75 ms | 105 ms | 140 ms |
| all of them | 80 ms | 795 ms | 540 ms |
| half, having woken stale | 60 ms | 45 ms | 80 ms |
| all of them | 80 ms | 145 ms | 245 ms |

A relay that woke to 8,192 datagrams after 3 s sent nothing, and after a short pause at most 10.3 ms' worth of the hop's rate.

## What falls short

- The slowest stream's return has little room. These wires lose 20 *datagrams* in a row, and a joining end sends one a tick, so each burst costs it 400 ms.
  The worst that I saw was 885 ms; among thousands of streams some would pass the second.
- The moment at which a liar turns costs what the moment of a cut does. One that behaves for long enough to be trusted again can have that moment again.
- `doubted` is for three paths. With four or more, no liar was measured.
