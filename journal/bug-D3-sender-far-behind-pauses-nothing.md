# D3. A sender that is far behind pauses nothing, and raises no alarm

Status: open

**How it shows.** At 4.5 times its capacity there is no alarm, 72% of the commands of high priority are lost, and 16,000 losses are reported late. A real centre that shared its core with three programs lost 93% of its commands, with no alarm for 7.2 s.

**Cause.** `endpoint/overload.rs` counts only connections whose link is up. With turns of over 100 ms the thread reads every packet too late. So all peers look dead, and nothing is left to pause.

**Lead.** Count a peer also if one of its control packets was read lately, however old. In a trial the alarm came and no command was lost from 3.5 s on, but 3,400 reports were late. Real processes still lost 34 to 86% of their commands.
Do not count all peers whenever the wait is long: a live stream beside 1,000 dead cranes then lost 25% in one run of three.

**Test,** expected to fail: `a_sender_that_is_far_behind_pauses_its_video`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`.
