# O4. False diagnoses: `deadline_missed` for a tunnel's own drops, and the costs of only the first peer

Status: fixed

**How it showed.** Both were known from reading and from use, and had no case. The tests below are the first ones, and both failed.

- TCP speeds up until the tunnel drops packets. That raised `deadline_missed`, a critical alert, at both ends of a healthy tunnel.
- `hawser check` printed the costs of a file's first peer only, however much the others differed.

**Cause.** The trouble counted every missed message alike. `check` took `peers.first()`.

**Fix.** Each end counts the packets of a class that belong to TCP transfers: nearly full segments, and empty ones. The misses that they cause themselves do not count towards the trouble; the attack below has the rule. In a class of high priority all count. The counters and MISSED are as before. `check` groups the peers by what their costs depend on, and prints each group once.

**Tests.** `tunnel::drops::the_drops_that_slow_tcp_down_raise_an_alarm_only_in_a_class_of_high_priority`, `only_full_and_empty_tcp_segments_are_of_a_transfer`, and
`setup::check_gives_the_costs_of_every_peer_and_those_of_like_peers_once`.

**Cost.** While a download fills its class's queue, a receiver overlooks up to nine other losses for each packet that was shed. They still show as missed messages.
`check` takes its moment once for each kind of peer.

## The attack

**The first fix traded a false alarm for a missing one.** It excused all of a class's misses by the share of its TCP transfers. With a path that dropped every thirtieth packet of a download, no alarm came in 30 s.
By the same rule, a big download hid the shed commands beside it, and the losses of an overloaded end.

The rule is now in `monitor/history/misses.rs`.

- A sender counts which of the shed packets were of transfers. It judges the other packets by themselves, but never as fewer than 1,000, so one short segment raises nothing.
- A receiver counts the packets that never came or came too late (`RecvStats::given_up`). The rest of its losses were shed. A transfer is excused for those, and for up to nine times as many more.
  That number is a judgement and was not measured: a packet in a full queue has no time for a repair. With nothing shed, nothing is excused.
- What was lost while an end was overloaded, or could not be handed to the host, is never excused.

Tests: `a_path_that_loses_a_downloads_packets_raises_the_alarm`, which failed before, `what_is_missing_or_late_is_counted_as_given_up_and_what_was_shed_is_not`, and the two `a_download_…` of the history.
The test of the false alarm is unchanged, and passed 38 of 38 runs on two busy cores. Not tried: a download on a lossy radio, or one with BBR. The part about `check` was only read.

**A third review** read which misses are excused, and found no fault. The factor of ten is still not measured.
