# N17. Messages that were on time were reported as `late`
Status: a limit

**Proof.** A hidden pause of *d*, in whose instant the forward delay grows by *d*, leaves the heartbeats as they were and makes every report seem slower by *d*. So does a queue of *d* on every way back.
The samples are equal, so a receiver either reports both or neither.

**The safe default** is to report both, as [the second check](../../decisions/checking-deliveries-again.md) does. That entry has the rate of needless reports, and the tests. The rest is the earlier record.

**How it showed.** It came with the fix of [N11](../fixed/N11-hidden-pause.md). Four copies of `endpoints_hold_many_peers…` shared two cores of a busy machine, and 3 of 32 runs failed; at another time, 5 of 20.

**Causes, and fixes.**

- A correction also named what was delivered after the floor had fallen, though that was proved to be on time. It now has an end. Test: `what_was_delivered_well_after_a_pause_is_not_named`.
- A queue that drained while a small doubt was open was confirmed with that doubt, at once. It now gets its own second. Test: `a_small_fall_of_the_delay_does_not_cut_short_the_check_of_a_great_one`.

Both tests failed before. `a_standing_queue_that_drains_makes_no_message_be_named_as_late` and `stalls_that_the_clocks_show_make_no_message_be_named_as_late` passed before too. No false `DriftExceeded` was seen.

**What no fix can mend.** The forward delay falls by *d*, and the delay back is *d* above its least. Every timestamp is then what it would be after a hidden pause of *d*. A receiver that names the
late messages of that pause names these too, and it loses those whose age it can no longer prove. A host whose threads all wait for a processor makes such delays. In the same test, 4 of 22 runs still had a report,
after falls of 2.0 to 2.3 ms. Expected failure: `a_queue_that_moves_to_the_way_back_makes_no_message_be_named_as_late`.

**Tried, and failed.** The two new rules against pauses of both ends, with no limit: 33 of 39 runs then had a false report. They now leave out what is smaller than the path's jitter.
A tolerance above 2 ms was not taken, since it would leave more messages silently late.

**The test was wrong, and was replaced.** The loopback tests demanded that `late` names only the message that was just dropped. By the above, real threads cannot promise that without an exact clock.
So `endpoints_hold_many_peers…` now runs twice, with the same load. With `same_host` it demands just what it did. Without, as in the other loopback tests, a report must name only numbers that the
application has already got. It then passed 18 of 18 runs, shared as above. That no stall causes a report is asserted in virtual time.

**Second reading: it was weaker,** in every loopback test but one run. They now all have `same_host` and their old, exact assertions, also the test of a shutdown. Only the run of `endpoints_hold_many_peers…` with no claim, which is an added run, allows
earlier numbers. So ends with no claim are judged exactly only in virtual time. Four copies of the whole suite shared two cores of a busy machine, and 12 of 12 runs passed.

The other tests of real processes were read for a false `late`, which names only messages with less time left than the fall. Those that forbid one have deadlines of 1.5 s or more: the library's `connections`, C, Python, `reload` and `modems`.
A fall that large needs a queue as long. The others, GStreamer's, the lab's and the independent checker, pass over such a report or assert no rate. None was changed for this.

**With the second attempt at N11.** A report now begins at the last echo that reached the floor, and not two seconds earlier, unless a claim is in doubt. Test: `what_was_delivered_well_before_a_pause_is_not_named`.
On 400 random days with hidden pauses, 168,900 messages were named though on time, against 191,050. But falls of under 2 ms are now reported too, and name messages that had less left than that. With no hidden pause, at a steady latency
of 58 ms, one of those days had a false report, where none had before; 620 more days had none. That is the price of [N11](../fixed/N11-hidden-pause.md#the-second-attempt). The rate on a busy host was not measured again.

## The attack on the second attempt

- **With `same_host` a queue could cause a report.** The floor from the wall clocks has 0.6 ms of slack, and doubts now begin at 0.5 ms. That could have failed the loopback tests now and then. A floor that the wall clocks
  confirm now raises no doubt. Test: `with_one_clock_no_queue_looks_like_a_pause`.
- **A great fall was confirmed at once,** if it came at the end of a doubt that two small falls had made: 2,119 messages were named. A doubt's first great fall now always gets its second.
  `a_small_fall_of_the_delay_does_not_cut_short_the_check_of_a_great_one` gained the times around two seconds, and failed before. They end where the small doubt is itself due:
  25 ms later, 29 messages are named, since 1.5 ms of queue has then stood on the way back for two seconds. That is the open case above, which now begins at 0.5 ms.

On 1,000 fresh random days with jitter, route changes, cuts and only visible stalls, nothing was named and there was no alarm. That was before a doubt's drift counted from its first fall.

## A last reading

By a separate review, which ran nothing.

**`a_small_fall_of_the_delay_does_not_cut_short_the_check_of_a_great_one` is stricter.** It was not wrong, keeps all its old times and its limit, and has eight more times. Two further times that were tried are left out, and no test holds the one that failed (8,100 ms).

If repeated falls keep a doubt open for nearly four seconds, a great fall then is reported before an echo can clear it. That is one more way to this bug, and makes nothing silently late.

## A radio's jitter

**How it showed.** With the fibre cut, 5G is watched, and each new least delay is a fall of 0.5 to 4 ms. `jitter_and_cuts_make_no_message_be_named_as_late` and `frames_keep_their_spacing_through_a_fibre_cut` passed by the luck of their seeds.

A fall is right to lower the floor, since a pause may hide in it. So the falls count as before. The faults were in how a doubt is cleared:

| cause | fix | test |
| --- | --- | --- |
| One slow first answer counted as proof. When the ceiling came back, that counted as a pause of the sender | A shortfall within the jitter's range, and of at most 2 ms, must last for half a second | `one_report_that_jitter_made_slow_does_not_prove_a_pause` |
| The sender echoed only the newest report, one in three, though only a lucky one restores the floor | It echoes the quickest since its last echo | `a_receiver_that_wants_a_new_echo_gets_the_quickest_report_since_the_last_one` |
| The cut fibre's floor stayed low if 5G's echo came while microwave was watched | Any path's echo counts, once | `a_cut_path_gets_back_what_the_echo_of_a_path_that_is_not_watched_rules_out` |
| A small fall just before a report was reported with it | It gets half a second | `a_small_fall_just_before_a_report_gets_its_own_chance_to_be_cleared` |
| A steady latency followed the lowered floor | It ignores up to 4 ms of a doubt, but keeps the guard of 2 ms | `a_radios_jitter_neither_moves_a_steady_latency_nor_makes_a_message_be_named_as_late` |

`jitter_and_cuts_make_no_message_be_named_as_late_that_has_only_2_ms_left` has six seeds that failed before.

| on other seeds | before | after |
| --- | --- | --- |
| the test of jitter and cuts: runs with a false correction, at either end | 15 of 200, of up to 1.5 ms | 4 of 300, of up to 0.7 ms |
| the same at a steady latency of 58 ms: runs that name a message | 6 of 200 | 0 of 300 |
| the test of the spacing: runs over its 2 ms | a quarter of 99, up to 4.3 ms | 0 of 197, up to 1.5 ms |
| a real hidden pause of 0.5 to 40 ms on the radios, half with one of the sender after it: runs with a silently late message | 22 of 600 | 23 of 600 |

The false corrections that are left name only a message with under 1 ms left. Those that were traced had a loaded way back, or an idle connection with few echoes.

**Cost.** For a second after a real pause, a steady latency is up to 4 ms longer, so the report may name a tenth of a second of messages that it would have spared. On a path with jitter, a pause of under 2 ms can hide behind one of the sender for half a second.

**Tried, and failed.** Half a second for a shortfall of any size within the jitter's range: 28 of those 600 runs had a silently late message.

## The attack on that fix

A separate review found that "any path's echo counts" **made about 3,000 messages silently late** after a real pause, where the earlier rule made none: the fibre was cut, and a queue on microwave's way back drained.
[It is mended](../fixed/N11-hidden-pause.md#the-attack-on-the-third-attempt), with no more false corrections in 100 runs. The other four rules were only read, and showed no fault beyond the costs above.

## What is left

The proof above was read again, and holds: a queue that moves to the way back gives the very samples of a pause, so whatever spares it leaves that pause silently late. [N11's third attempt](../fixed/N11-hidden-pause.md#the-third-attempt) adds a burst that drains as such a queue forms.

On an overloaded host the queues are its threads' waits, and the same proof holds for the samples that are taken.

## The kernel's arrival times

**Tried, and not kept.** They can help, since they leave out the receiver's own wait. The trial gave the protocol each datagram's `arrived_by`, which is never too early. The falls, the masked falls and the doubt took their ceilings from it.
The floors and the checks of the claims did not, because that time rests on the wall clock.

| | read times | arrival times |
| --- | --- | --- |
| 16 runs of `endpoints_hold_many_peers…`, four at once and in turns, on four cores of a very busy machine: false corrections | 641 | 293 |
| the same on two cores, with a draft | 874 | 336 |
| a wait of 8 ms for the receiver ends as one for the sender begins, in a unit test | a false correction | none |
| such a wait begins with a hidden pause of 8 ms, in a unit test | the pause is not seen | it is reported |
| the tests of `stalls.rs` that fail | 0 | 4 |

Most of those real runs were so starved that they timed out, in both builds. One in each build got a `late` report of earlier numbers with `same_host`, which was not traced.

The four that fail are `a_stream_that_takes_all_of_a_connections_time…`, with a loss reported 2.6 ms too late, `frequent_stalls_raise_no_alarm_on_a_thread…`, and both `stalls_that_overload_a_receiver…`. Why they fail was not found.
So the trial would trade fewer false reports, which are safe, for a late report of a loss and missed commands. Whoever finds that cause should try it again. The waits of the sender and of a relay would remain, so it cannot end this bug.

A simulated host that has had a hidden pause must give the time of the read: its kernel stood still too. With the true arrival times, two expected failures of N11 pass for no real reason.

[The manual](../../../docs/limits.md#wrong-answers) lists it.
