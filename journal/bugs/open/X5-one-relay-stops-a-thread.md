# X5. One lying relay stops all of a thread's connections, and is never quarantined

Status: fixed in part

**How it showed.** A relay forwarded everything, and sent each of 32 connections 5,000 tiny equations a second about symbols that a slow stream had not made.
The receiving thread lost 87% of 64,000 messages a second, on all paths. Nobody was quarantined.

**The causes.** Each connection had a budget of at least 5% of a thread for a path's recoded packets, and nothing limited their sum. And an equation of the
future can be neither solved nor audited.

**The fix.**

- *A proof against the future* (`stream/lead.rs`). A control packet that reports a packet which we sent after an equation came was written after that equation. Its mark
  must cover what the equation named. No clock and no timeout is used, so no delay or reordering can convict an honest relay.
- *A budget for each relay in the whole thread* (`relay_budgets.rs`): a tenth, and less as the thread fills. It also bounds true equations, for which no quarantine is possible.
  A row is paid for when it is added, because a liar can arrange that a source of the sender's solves it. Audits are paid from it too.
- *A11.* A first patch had one budget for each path, so the liar used it up for the honest relays of that path. This one is for each relay. Each connection also has a small assured
  share, so that costly cranes cannot use up an honest relay's budget for their neighbours.
- *A new relay starts clean.* The rows of the last one are dropped. They could prove false seconds later, and the honest successor was then quarantined.

**The tests** are in `adversity/liars/{work,future}.rs` and `relay_budgets.rs`. Messages lost in each of four seconds:

| the lie | before | after |
| --- | --- | --- |
| equations of the future (the first case) | 20,572 to 55,828 | 0, and all 32 connections quarantine it |
| true equations that overtake their sources | 19,648 to 22,038 | 0 |
| true equations that a source solves | fails; 13,687 to 18,382 with all but the payment in advance | 0 |
| true equations of known symbols, and false ones of forgotten symbols | passes | 0 |
| A11: what 24 other connections lose in all, of 384,000 | 268 | 290, where 384 are allowed |

The test of the honest relay fails if any mark counts as proof, and that of the successor if the rows stay.

**The cost.** A change of relay drops that path's unsolved rows. An honest relay is under the same budget. Five runs of 32 honest connections with the fibre cut, on a thread from 57% to 93% busy, missed exactly
as many messages as before. With X1's fix too, 150 port days missed 0.0007% at a wire ratio of 3.04, before and after, and no run of 1,000 fresh seeds of the swarm failed.

**What is left.** A liar's datagrams must be read, and late sources are decoded from the sender's repairs. That is more work than its cut. A thread that is 76% busy with the cut
lost nothing. One at about 85% lost 6,000 messages a second to one of the two true lies, and one at about 90% to both. I tried a fixed share of 15%, which overloaded a thread at 70%, and then the
smaller share that shrinks, which moved the limit to where it is. Shrinking it earlier helped with only one lie. The next step would be to ask the sender to leave such a path.
A relay can also flood the thread with records that are dropped, as anyone can with datagrams.

## The attack

A separate review attacked the fix.

- **Found, by reading and then with a test: an honest relay could be quarantined.** Since this fix, a long report is sent in parts. The proof compared the first entry of a part with the packets of the
  first path, whichever path it was about. So an old mark could pass for a new one. It now uses each entry's own path. Test: `a_part_of_a_report_answers_only_for_its_own_paths`, which failed before.
- *By reading, nothing else* convicts an honest relay: reordering, a sender that is behind, a closed stream's mark, a new session or epoch, the wrap of numbers, a change of relay, another relay or another console.
  A peer can give false marks, but only its own connection then leaves the relay.
- *Honest recoding under the budget.* I played 32 and 48 connections with the fibre cut, radios that lose 5% in fades of 10 ms or 10% in bursts, and threads from 57% to 86% busy over the whole run, one of which batches.
  All six runs missed the same share as the build before the fix. In one the budgets dropped 1,040 packets, at no cost.

I did not try a flood of tiny records, real processes, or a cure for what is left.

**A third review** read how a part of a report answers the question, and found no fault.

## A relay that keeps asking for too much

On a busy thread a liar still had a fortieth of it, and the assured shares. Now a relay that keeps asking for more than its whole tenth gets a twelfth of that there. Messages lost in the first three seconds:

| the thread with the fibre cut | the lie | before | now |
| --- | --- | --- | --- |
| about 85% busy | equations before sources | 25,437 | 0 |
| about 90% | equations that a source solves | 15,579 | 5,380, all in the first second |
| about 90% | equations before sources | 38,379 | still fails |

The tests are `a_relay_that_keeps_asking_for_too_much_gets_next_to_nothing_of_a_busy_thread` and one in `relay_budgets.rs`. Sparing the assured shares mended none of these.
Four runs of 32 honest connections with the fibre cut, and 5 to 20% of loss, missed exactly the same messages with and without the rule.
**The cost:** if costly cranes make an honest relay ask for that much, their neighbours on a thread that is over 75% busy get hardly any of its recoded packets.

**What failed.** With a hundredth of the budget for every relay from the start, the last row still lost 23,393. So no budget can mend it. What is left is the liar's 64,000 datagrams a second, which must be read before they can be dropped.
Leaving that path would not stop them either. A true equation proves no lie, so such a relay cannot be quarantined.

## The attack on that rule

A separate review played 32 honest connections on a thread that was 75 to 93% busy, with 10 to 30% of loss, on three, two and one path. In ten such runs no relay was ever taken to ask for too much.
Then every relay was treated so, as costly cranes could bring about. Of 256,000 messages, three runs lost 85, 11 and 527, in place of 87, 6 and 403.
The unit test fails if no relay is treated so, and if every one is. Threads with more connections were not tried.

## With one line

The overload rules were [replaced](../../decisions/one-line.md). Figures are from virtual time.
The nearly full thread has 93% on time in place of 87%. The figure is erratic: with the repairs of 80% of the streams shed after an overflow it was 89%, and with those of half 99.8%. But that paused streams on small sockets.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A relay sends costly but true equations | It is not quarantined, and can overload a receiving thread that is over 85% busy | Leave threads a quarter of their time |

## Since a dense row waits for the poll

Equations before sources are now seldom solved, [as a side effect](../../decisions/what-is-left-at-the-ends.md). The nearly full thread misses nothing on 14 of 16 seeds, and 0.03% on the worst, where it missed 7%. So its test has the plain limit again.
The other lie was not played at that load, and a fuller thread still has to read the liar's datagrams.
