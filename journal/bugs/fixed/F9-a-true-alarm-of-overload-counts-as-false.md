# F9. The system tests' judge called a true alarm of overload false

Status: fixed

**How it showed.** `tests/system/run` failed once in CI at fc9a5e13. The log's end did not name the case, and the record of `every-fault-long` did not have its verdict.

**Cause.** The fault "crane stutters" stops a process for 20 to 80 ms of every 90, for 3 s. In the record, the crane had about 10 ms between two stops, raised `overloaded`, and paused two of its four connections for 0.3 s.
That alarm is true, and `pauses-reload` provokes it in the same way. But the judge allowed it only if a tenth of all the run's datagrams were over 2 ms late. So a busy machine excused every such alarm, and a calmer one none.
The verdict is inferred: this was the only broken rule that the logs could show, and it broke in none of 24 more runs on a busier machine.

**Fix.** The alarm is true only if, in the second before it, the script stopped that process more than once, or the machine held up a tenth of the datagrams. `peer_overloaded` needs the same of a peer.
So the rule now also counts on a busy machine. Three more lies show that an alarm is caught a second after the starvation, after a single pause, and when only the peer has stuttered.
A second reading accepted it, with one gap: two stops of any length excuse the alarm.
`scripts/test` ends with what failed and why, and a record keeps its verdict.

**Wrong guesses.** The judge's newest rule, on refusals; a `valid_until` that is converted too early; plain text in padding. With no slack, and with every datagram searched, none of them broke.

**Starved cases.** At a load of 200 on 22 cores, 4 of 141 cases delivered too little. Each case now has a session of its own, which Linux gives an equal share of the cores. At a load of 500, all 141 then held.
