# Status

This is 0.4.0 in the making. The wire has new frames and is not frozen; its version number is still that of 0.3.0. [The open bugs](bugs/open) and [the limits](bugs/limits) have a file each.
The known wrong answers of 0.3.0 were fixed by **35500b9f, from which the speed work starts.**

## Wrong answers with a fix left to try

- The rest of OF1: a cut-off host whose file drops a crane ends its drive at the next host. e09d67c6 has an untried fix.
- FD9: after one stray dropped packet, a sound epoch counts as `passed_on`. 91fbf810 has a fix, whose tests pass.
- LD9: a desk's reload logs no end of its epoch. `desk list` can show a waiting desk twice (c6b7074a, whose test fails).
- Leads from [the outside check](runs/desks-that-follow.md): a host that cannot hear kept its crane, and a takeover's last messages may get no number at a desk.

## Taken back

e7000dc7 has the relay's heartbeat, long turns, and the last steps at sender and receiver. Together they failed these tests, which are **not traced:** three of `stored_files` (no messages arrive), `frequent_stalls_raise_no_alarm…` (21 alarms for 19), and c6b7074a's. The scenario files did not finish there.
Bring them back one at a time. Also in the history: a relay's open sums (874c6bb4), and ticks in one turn (9230907d).

## The bars

| | bar | now |
| --- | --- | --- |
| the centre's time in `both-ways`; all roles | 0.50; 0.60 | [0.96; 0.99](runs/first-steps-of-the-packet-path.md), and 0.93; 0.96 with what was taken back |
| the same in `trunked` | 0.45; 0.55 | 0.90; 0.93, in spoiled runs |
| a relay's 500,000 packets on one thread | no drops | not met |
| a desk follows its crane | 1.2 s | [0.94 s, and 1.1 s in a cut](decisions/crane-owns-the-record.md), with one crane |
| a driver does not notice a host's failure | 40 ms | not built: the direct drive and the PLC |
| a relay's death in a cut | 100 ms | 113 ms; 81 with a draft of [the heartbeat](decisions/relay-heartbeat.md) |
| overload; one view of the port; 4,000 cranes | | not begun. The largest port that has passed on many machines has 200 cranes |

The prototype's gains did not carry over to [the sender](decisions/sending-in-runs.md), [the receiver](decisions/sorted-batches-and-runs-of-messages.md) or [the relay](decisions/relay-flows-and-sums.md). The time is in cache misses for each visit and turn, and a third of a centre's is commands, reports and ticks.
Not built: cheap short messages, a slower control plane, flat lanes, and relays that skip what the centre has. The AEGIS kernel's 3% is not shown. ARM64 and AVX2 alone were not run.

## Tests

- [The comparison with 0.3.0](decisions/comparison.md) replaces the ceilings. Four in five fresh sets of seeds still break a plain limit that 0.3.0 breaks too (CM1).
- **Looser than before:** L3's two limits, a scenario file's own limits, `a_change_of_desks_is_no_miss…` (one loss; its second reader refuses that), and `assignment-ends` in the desks' judge.
- These pass by luck: `a_stall_does_not_hide_the_start_of_an_overload_from_a_sender` and `after_two_seconds_of_rain…`.
- A take just after a crane's start was refused once under load (`a_take_that_a_full_memory_cannot_hold…`). By reading, a slow reply makes the crane's start look later than the take.
- `hawsersrc` makes GStreamer 1.22 print a critical warning for a dropped buffer.
