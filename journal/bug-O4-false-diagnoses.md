# O4. False diagnoses: `deadline_missed` for a tunnel's own drops, and the costs of only the first peer

Status: fixed

**How it showed.** Both were known from reading and from use, and had no case. The tests below are the first ones, and both failed.

- TCP speeds up until the tunnel drops packets. That raised `deadline_missed`, a critical alert, at both ends of a healthy tunnel.
- `hawser check` printed the costs of a file's first peer only, however much the others differed.

**Cause.** The trouble counted every missed message alike. `check` took `peers.first()`.

**Fix.** Each end counts the packets of a class that belong to TCP transfers: nearly full segments, and empty ones. The class's misses count towards the trouble only by the share of
its other packets. In a class of high priority all count. The counters and MISSED are as before. `check` groups the peers by what their costs depend on, and prints each group once.

**Tests.** `tunnel::drops::the_drops_that_slow_tcp_down_raise_an_alarm_only_in_a_class_of_high_priority`, `only_full_and_empty_tcp_segments_are_of_a_transfer`, and
`setup::check_gives_the_costs_of_every_peer_and_those_of_like_peers_once`.

**Cost.** A receiver cannot tell why a packet is missing. So a path's losses in a class that carries only downloads raise no `deadline_missed` either; they still show as missed messages, and in the paths' states.
A few commands beside a big download in one class are judged as their share of all its packets. `check` takes its moment once for each kind of peer.
