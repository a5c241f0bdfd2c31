# O6. A thousand dead cranes cost a live neighbour its messages

Status: fixed in part

**How it showed.** On real processes, 1,000 dead cranes whose consoles sent 20 messages a second cost a live one 4.5%. In the simulator, 100 of them on a thread that is 30 times slower cost it over half of its messages.

**Cause.** A connection sends everything to a missing peer, since only the way back may be cut, and it also calls that peer. All that had the same claim on the thread as a live connection's work.

**Fix.** Connections whose peer is missing have timers of their own (`endpoint/turn.rs`). A turn serves them last, after all else has been sent, for 250 µs or an eighth of the rest of the turn.
Their messages are still read and numbered. On a thread that has time, they are served in the same turn as before. The live crane now misses nothing.

**Test.** `thousands_of_dead_cranes_cost_a_live_one_no_message` fails without it.

**On real processes no gain has been shown.** `hawser bench neighbours dead-at-centre --dead-pps 20` was played six times with each build, by turns, on a machine with more busy threads than cores.
The neighbour missed 0.3 to 15% with the fix and 0 to 18% without, and its p99 was 3 to 9 ms even alone. There the thread is also full before the cranes die. It must be played again on idle cores.

**Cost.** On a thread that is short of time, a crane whose way back is cut gets fewer of its messages, and handshakes take longer.

**Still open.** Until cranes are found dead, they cost what live ones do. On a thread that is 50 times slower, the live crane loses 35 messages in the first half second, and none after it.
`dead_cranes_cost_a_live_one_no_message_before_they_are_found_dead` showed that. Their messages and their relays' statuses must still be read, so the bar of 1 ms is not kept. A relay is unchanged.

**Tried.** It did not help to move only the timers, since each status from a relay had its connection served. Nor did a limit that left out the time for sending, which is most of the cost.

Source files are under `crates/hawser-proto/src/`. Figures are from the simulator, unless they say otherwise.

## The attack

Eight cases were played in the simulator on nearly full or overloaded threads, beside 2b92335: one crane restarts, also among eight dead ones; 16 to 70 ends of a centre restart together; and every way back is cut for a second.
Each restart took the same time as before, 60 to 80 ms. With the way back cut nothing was missed, against 0.2%. Not tried: thousands of connections, and `bench neighbours` on idle cores.

## Another look

The test's thread is too slow for its cranes even while they live. These are the live crane's losses in the first half second, and in the two seconds after it:

| times slower | the others die | the others live |
| --- | --- | --- |
| 30 | 0 and 0 | 0 and 231 |
| 35 | 2 and 0 | 0 and 353 |
| 40 | 18 and 0 | 0 and 354 |
| 50, as in the expected failure | 30 and 0 | 44 and 452 |

So in the simulator, dead cranes cost a message only on a thread that was overloaded anyway, and less in all than live ones do. No change was made. A thread cannot spare itself their work before it has missed their reports.

## With one line

The overload rules were [replaced](../../decisions/one-line.md). Figures are from virtual time.
A dead peer's streams weigh nothing in the order, as before. Its test now passes on all eight seeds. It was not played again on real processes.

## Since then

There was no time to play `bench neighbours` on idle cores. Its two older tests pass.
On a thread that is 60 times slower, the live crane still loses a few messages. Expected failure: `dead_cranes_cost_a_live_one_no_message_on_a_thread_that_is_slower_still`.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| Thousands of cranes on an overloaded thread die together | A live one can lose messages for half a second | Use more `threads` |
