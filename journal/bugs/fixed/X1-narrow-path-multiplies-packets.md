# X1. Dropping long datagrams on one path triples the packets on every path

Status: fixed

Each trunk now [finds its own MTU](../../decisions/mtu-of-each-hop.md), ignores ICMP, and splits a record only on a hop that is too narrow. What follows is about the mechanisms that this replaced.

**How it showed.** Somebody with no key dropped every datagram over 530 bytes on one path. A thread of 32 connections, half busy with that path cut, then had 80.4% on time
as a sender. As a receiver it lost 38,000 to 42,000 of 65,600 messages a second.

**The cause.** Symbols were cut to the least MTU of any path. Only the extra bytes were weighed, and not the extra packets.

**The fix.** No size tells an attack from an honest tunnel, since an attacker can choose 1,280 too. So the fix asks what the ends can afford (`path/narrow.rs`, `stream/fit.rs`). A path that is left out
costs what its cut does.

- If the stream needs the narrow path, symbols are cut, as before.
- Otherwise they are cut only while neither end's thread is 90% busy. Each end tells the other its load, in two flags of its control packets.
- Unless both threads are under 25%, each connection starts at a secret random moment within 2 s. The load then rises slowly enough to be seen before it does harm.
- A path under 1,000 bytes is left out while two others can each carry the stream, which spares their relays and their bytes.

*A5.* A first patch left out every narrow path beside two others, an honest fibre too. My own first version stopped at 70% busy. It left out an honest 5G at a thread that had time for it,
and a cut of the fibre then cost 48 messages. That is now `narrow-path-at-a-busy-thread.toml`.

**The tests** are in `adversity/mtu.rs` and `path/narrow.rs`. The first cases are `reported/one-small-mtu.toml`, `reported/narrow-fibre.toml` and
`dropping_long_datagrams_on_one_path_is_no_worse_than_a_cut`, and none misses a message now. With two paths a thread lost 25,000 to 28,000 a second, and now one in four seconds, at either end.

I also played 530 and 1,280 bytes against the cut, with and without 40% of loss, on two and three paths. All were as good as the cut or better, within chance. The closest was 530 bytes and that loss on
the fibre of two paths: 99.58% against 99.54% for the cut, over five seeds, of which two were below their cut.

**The cost.** Two flags in the control packet; an older peer ignores them and counts as lightly loaded. An honest narrow path carries no long messages while a thread is 90% busy and for 5 to 7 s after, for up to 2 s
after it is found at a thread over 25%, and never if it is under 1,000 bytes beside two others. If the wider paths fail just then, the stream loses about 90 ms.
The attack can still double the packets at the other paths' relays, whose load the ends do not weigh. X5's file has the comparison with the build before.

## The attack

A separate review attacked the fix, and changed its rule of 90%.

**Found: the fix broke the 99.9% with no attacker.** A thread can be over 90% busy and keep up, and one that batches is always so. An honest 5G with an MTU of 1,280 was then left out, and a cut of the fibre cost:

| the sending thread | missed before the fix | with the rule of 90% | now |
| --- | --- | --- | --- |
| just over 90% busy (`narrow-path-at-a-nearly-full-thread.toml`) | 0.002% | 1.1% | 0.02% |
| batches; the cut is at 6 s (`narrow-path-at-a-batching-thread.toml`) | not run | 1.9% | 0.008% |
| batches more; the cut is at 4 s | 0.02% | 2.2% | 0.11% |

**The change.** A thread is now *full* only if it is 90% busy and its input has a standing wait of over 3 ms, or overflows. That sign alone came too late: `with_two_paths_it_overloads_neither_end` lost 3,585 messages.
So a thread that is 90% busy with no wait has a *high* load, a fourth value of the same two flags, and its connections start to cut half as fast. I also tried waits of 1.5 and 2 ms, which left the honest path out as before, and a quarter of the speed,
at which the last row missed 1.4%. Seven more runs of the attack on two paths, with other seeds, costs and sockets, missed at most 0.007%. An eighth missed 1.7% with either rule, and 1.6% with that path cut.

**What is left.** The last row still misses over 0.1%, since a connection at a busy thread may wait for 4 s before it uses a narrow path. I wrote the second row after that, to show the steady state. A cut during that wait, or within 5 to 9 s after a thread was full, loses about 90 ms.
It did not before the fix. Without the wait, the attack overloads the thread for good, which is worse. Test: `a_cut_costs_nothing_while_a_narrow_path_is_left_out`, an expected failure.

**The second reading.** Moving 70% to 90% changed the system and not a test, and the case that had failed was kept, with no miss allowed. But it only moved the fault to a busier thread, as above.
The other replacement, `a_narrow_path_that_was_left_out_is_used_as_soon_as_it_is_needed`, does not count the first 100 ms after the cut. That is weaker than the promise, and the expected failure now counts them.
The first version of that test was never committed, so I could not compare with it.

*By reading,* a hostile peer's flags change only its own connection, and this end's own load still counts. I did not try real threads under load.

**A third review** put the last row into the project. With its own seed it now misses 0.096%, after other changes, and so just passes: `reported/narrow-path-at-a-thread-that-batches-more.toml`. **That is no fix.** Of seeds 1 to 8, seed 3 misses 0.11% and seed 4 0.16%,
where the build before the fix misses at most 0.03% with any. Seed 4 is `found/X1-cut-before-a-narrow-path-is-used.toml`. By reading, the new load and its timer have no fault. The fuzzer's flag 7 means what 5 did, but it never picks a *high* load.

## A cut during the wait

Two things made those files marginal. The connection went on waiting after the cut, with the microwave alone. And the microwave had no repairs for the symbols that the cut caught, which are too long for the narrow path.
Now the wait ends when a wider path fails during it, and while it lasts the other paths are ready for a cut of the quickest. Messages missed with seeds 1 to 24, where 48 are allowed:

| | mean | seeds over 48 | seeds 1 and 4 |
| --- | --- | --- | --- |
| before | 28 | 5 | 47 and 83 |
| only the first rule | 19 | 2 | 43 and 61 |
| both | 13 | 1 | 8 and 10 |

The tests are `the_wait_for_a_narrow_path_ends_when_a_wider_one_is_cut` and seed 4, which passes now. The cost is a few more repairs during the wait. Seed 9 misses 84, and I did not find out why.

**Still open:** a cut while the narrow path is left out after an overload, or is the only other one. Its live symbols are too long for that path, and cannot be cut again. A cure needs a packet that carries half a symbol, on that path alone, and sent before the cut, since a repair after it is too late. It was not tried.

## A cut during the search

`the_wait_for_a_narrow_path_ends_when_a_wider_one_is_cut` failed with seed 2 at 7f62161a, and passed again by luck at 0e8be51c: of seeds 1 to 48, eight failed there.
In most, the search had not yet raised the MTU to 1,000. Such a path is left out while two wider ones carry the stream, and the cut fibre counted as one until it was down, after 500 ms.
Now a path that has failed for 50 ms does not count. The test is `a_path_that_was_too_narrow_to_be_worth_it_is_used_soon_after_a_cut`, which fails without that rule.
The cost is that the symbols are also cut, for a path under 1,000 bytes, during a fade of over 50 ms on a wider one.

Two of the 48 seeds still fail. With seed 27 the reduced MTU is found only after the cut. With seed 22 the wait ends 160 ms after the failure is seen, and I did not find out why.
At fdb36bb2, which plans other repairs before the cut, seed 2 fails again. So the test still passes by the luck of its seeds.

`reported/narrow-path-at-a-busy-thread.toml` failed at 7f62161a too, with 82% on time. At f3b750cf (D1) it failed with 6 of seeds 1 to 12, and at 0e8be51c with none of 24.
The likely cause is that a lost MTU probe counted as arrived, which ba5ab063 mended. I did not trace that.

## Why that test passed by luck

At 05bc39f0 it failed with 15 of seeds 1 to 300. There were five causes, and each now has a test that fails without its rule.

| cause | the rule now | test |
| --- | --- | --- |
| A repair was lost, and the path then got only sources, which are 6 bytes shorter. Their loss did not count, so no probe was sent | the search starts again with the shorter size | `lost_sources_start_the_probes_after_a_lost_repair` |
| A source had passed just before the MTU fell, and was the limit for 168 probes | only what passes once the probes begin counts | `a_size_that_passed_just_before_the_mtu_fell_is_not_the_limit` |
| Only one probe in 14 halved the range | each arrival starts the halvings again | `the_search_halves_its_range_in_each_round_trip` |
| A fade of the narrow path at the cut was taken for a stall of the peer | a report that was written since shows that the peer runs | `the_wait_also_ends_if_the_narrow_path_fades_at_the_cut` |
| The MTU was found only after the cut, so the wait began then | a failure in the second before the wait ends it too | `there_is_no_wait_if_the_narrow_mtu_is_found_just_after_the_cut` |

Now 3 of seeds 1 to 1,600 fail. In those, both radios fade on the way back at the cut, and no report comes for over 100 ms. That looks the same as a stall of the peer. At af8887ea, 1 of 300 other seeds fails, and the two new tests of the wait pass with 60 of 60.
The cost is a probe now and then on a path that loses a repair and then two sources.

## A last reading

By reading only, a separate review found no wrong data, lost number, panic or hang in a5c33086. Somebody who narrows one path to under 1,000 bytes now needs only a failure of 50 ms on another to have the symbols cut, which is the cost named above.

A separate review covered the five rules under "Why that test passed by luck", and found no fault. The search starts again only with a shorter size, so it cannot do so for ever. Nothing was run.
