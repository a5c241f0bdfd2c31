# Fuzzing past authentication

## The problem

Random bytes die at the first tag, so a plain fuzzer tests one comparison. The code that matters is reached only by a relay or an end
that has the right keys and says the wrong things.

## The design

We did not want a switch that turns verification off: it would fuzz other code than we ship, and could be shipped. So the fuzzer
gets real keys. `hawser_proto::testing`, behind a feature, joins hops and shakes hands honestly, and then signs whatever it is given.
An input is a script of moves. Every field is honest unless the script says otherwise, so a few bytes reach an epoch.

| target | the adversary | checked, besides panics, overflows and hangs |
| --- | --- | --- |
| `peer` | the other end, in either role, with three streams each way: any offer, control frame, symbol, equation or counter | every number is covered once, ascending; nothing is delivered past `valid_until`; MTUs; the next wake-up is in the future; epochs start at a bounded rate |
| `liar` | every relay between two real ends, which may restart | each delivery is the message that was sent, and its `valid_until` is true |
| `consoles` | every relay between a real crane and three real consoles, which take, release and restart | promise 7; the crane changes hands only by a command that has not failed, or by a takeover |
| `relay` | six callers with good passes | nothing for outsiders; no amplification; streams are not crossed; all is forgotten in the end |
| `decoder` | true and false equations, under AddressSanitizer | true ones solve rightly and pass audits; a wrong result is blamed on a false one |
| `parsers` | raw bytes | limits; what is read and written again reads the same |
| `config` | any text | a good file is good when written out again, and the protocol starts from it |

The bodies are ordinary functions in `crates/hawser-fuzz`, whose test replays `fuzz/corpus` and `fuzz/found`: over a thousand
inputs, one to a line. `scripts/fuzz` runs the campaign, minimises the corpus and shows its coverage.

## The first campaign

**It fell short of the 30 core-minutes that each target is meant to get.** The machine was overloaded, and each fuzzer had an eighth of a
core. The times are CPU times, and leave out a few minutes of trial runs.

| target | code | core-minutes | runs | edges | failures |
| --- | --- | --- | --- | --- | --- |
| `receiver` | 44c3a56, then cc076f0 | 9.9 | 386,000 | 3,412 | 0 |
| `sender` | cc076f0 | 15 | 67,000 | 3,123 | 0 |
| `liar` | 44c3a56, then cc076f0 | 10.0 | 91,000 | 4,701 | 0 |
| `relay` | 44c3a56, then cc076f0 | 9.8 | 793,000 | 1,739 | 0 |
| `decoder` | 44c3a56 | 9.9 | 92,000 | 1,932 | 0 |
| `config` | 44c3a56 | 6.8 | 7.3 million | 7,035 | 0 |
| `parsers` | 44c3a56 | 6.9 | 41 million | 535 | 0 |

`config` was still finding edges when it was stopped. The targets that drive real ends make only 75 to 650 runs a second.

**Coverage** of the inputs kept then, in lines: 99% of `hawser-proto`, with all of the receiver's ordering and inflow; 94% of the codec, with all of the
decoder (the rest is mostly kernels for other processors); 71% of the configuration (the rest is mostly files, DNS and constructors).

## The second campaign

`scripts/fuzz` at 0789c85, with 30 core-minutes for each target. Nothing failed.

| target | `receiver` | `sender` | `liar` | `relay` | `decoder` | `config` | `parsers` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| runs | 1.1 million | 122,000 | 221,000 | 2.2 million | 195,000 | 35 million | 180 million |
| edges | 3,558 | 3,427 | 5,067 | 1,909 | 1,971 | 8,129 | 576 |

## Version 2

A connection sends and receives, so `receiver` and `sender` became one target, `peer`. `liar` now has streams in both directions. This was
**a short run and not a campaign**, with a limit of 256 MB on one allocation. No fuzzer used more than 55 MB. The codec had not changed, so `decoder` was left out.

| target | `peer` | `liar` | `relay` | `config` | `parsers` |
| --- | --- | --- | --- | --- | --- |
| core-minutes, by the wall clock on a busy machine | 10 | 5.5 | 3 | 1.5 | 1.5 |
| runs | 108,000 | 16,000 | 104,000 | 1.2 million | 5.4 million |
| edges | 6,637 | 6,304 | 2,080 | 8,973 | 820 |

- `peer` found that a receiver could restart a sender's stream without limit, with an Accept and a Stop in one packet. Each time cost new keys, a tick and two events
  for the application: 30 epochs in 2 ticks. A stream now gets at most one number in a tick.
- `relay` failed on its own rule that only its writer is sent anything in answer to an Initial. A relay now wakes idle ends on purpose. The rule allows just that: a
  Status with *wake*, of the same connection, after an InitialWithCookie.
- The two older inputs in `fuzz/found` are still replayed, but with the new formats they no longer do what they did.

## After the filler and the Tally's counts

No move of `peer` wrote a Tally, a Pause, an Invite or filler, so only raw bytes could reach them. It has moves for them now, and for a proof of control and each load. `relay` has filler and false proofs.
Marks in the code showed that the kept inputs reach the Tally's counts, pauses, filler at an end and at a relay, and proofs at a console and at a relay. Those of `consoles` reach honest Invites. No input was checked to bring a relay a valid proof.

This was **a short run and not a campaign**, at eecd34ba. `decoder` was left out for want of time; three lines of the codec have changed since it last ran. The inputs of `peer` and `relay` were kept.
New moves can change what an old input does. So the limit of one number in a tick was removed again: the last of its two inputs in `fuzz/found` still fails then, and so does the corpus. The other no longer does.

| target | `peer` | `liar` | `consoles` | `relay` | `config` | `parsers` |
| --- | --- | --- | --- | --- | --- | --- |
| core-minutes | 4.0 | 4.0 | 4.0 | 4.0 | 4.0 | 4.0 |
| runs | 70,526 | 42,286 | 13,471 | 130,106 | 2,897,486 | 15,853,332 |
| edges | 11,581 | 10,442 | 7,590 | 4,043 | 2,569 | 1,155 |
| failures | 0 | 0 | 0 | 0 | 0 | 0 |

## Findings in version 1

**By fuzzing**, one, in a trial run. The first sender timed out while writing repairs. By our reading, its plan scaled a silent path's load by its rate over
that of the working paths, without limit, so a 10 Gbit/s path beside a slow one was filled with repairs. The
plan that replaced it (631c1f4) has such a cap, and the input is in `fuzz/found`.

**By reading** the code to write its specification, three, all fixed in d7c3a01.

- A relay on the quickest path could replay old hellos to evict the real offer again and again, so that no handshake finished. Each replay also drew a welcome on every path.
- Ends with different numbers of paths could fail to confirm an epoch, or disagree on the longest symbol.
- Answers to replayed knocks were charged to a listening sender's path, without limit.

## Can the checks fail?

We planted six bugs and replayed the inputs, with no further fuzzing.

| planted | caught by |
| --- | --- |
| the clock bound 1 ms too generous | `liar` |
| a loss skipped before a delivery | `receiver` |
| a relay that does not count a stream out | `relay` |
| no room kept for an equation's header | `sender` and `liar` |
| an echo's path cut to three bits | `parsers`, but only with an input that minimising had dropped; it is now in `fuzz/found` |
| a forgotten unknown left in the rows | **nothing** |

`decoder` checks that what is solved is right, not that all is solved that could be. That is left to the codec's tests against plain elimination.

## What went wrong

- Our seeds for `config` had a mistake each, so the first run covered 3% of an endpoint's checks while its count of edges looked healthy. Only line coverage showed it.
- A change to the report's format would have left `sender` knocking at the door and finding nothing. Each scripted target now fails if the empty input does not get in.
