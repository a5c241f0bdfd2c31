# TA1. A host's stop dropped a recorder's confirmed messages, with no number

Status: fixed

Found by the outside test of the core (a model).

**How it showed.** With a steady latency of 400 ms, the crane had 611 of 611 confirmed, and the recorder lacked the last 37. A lossy way to the desk did the same, and so did a desk's own stop.

**Cause.** A desk ended its epochs at once whenever it lost its crane. At a stop the notes end first, since they hold nothing back. OB9 had mended only the host's side.

**Fix.** Host and desk go by one rule, `Cause::lets_streams_run_out`. An end that no command has asked for leaves the desk's receive streams to their own ends. Its send streams still stop at once, and a new assignment still cuts everything. So the order in which streams close no longer matters.

**Cost.** A crane's last messages may follow the `desk` line that says it has gone.

**Test.** `a_recorder_gets_what_waits_for_its_steady_latency_when_its_host_stops_or_drops_the_crane` and `a_desk_that_stops_numbers_what_it_has_held`. Both failed before the fix.

**Not covered,** from reading. A host that stops gives a desk only the oldest epoch that waits. So if the crane has restarted and the desk has yet to confirm the epoch before, the desk never hears of the new one. And the desk's end is `clean` at a host's stop even if the host did not hear the crane.
