# S27. A second process with the same key and generation can displace a live, idle one

Status: open

**How it showed.** The swarm found it at c538f867, in seed 4200041947, as `needless_handover`. A second receiver calls for 13 s, and the streams are silent for the last ten.
The sender then ends the epoch, and takes the rival. Every message was accounted for. The shrunk file fails on 7 of 12 other seeds, and as often at a4f87b33.

**The cause** is not traced to the end. The quickest of four paths has a round trip of 108 ms, and loses bursts of 20 packets. The others need 330 ms or more.
An idle peer gets at most 200 ms of round trip to answer (`MAX_ANSWER_TIME`), so it probably counts as dead in a burst, before the other paths bring its answer.
The file fails on 8 of 12 seeds. It fails on none with bursts of 2 packets, and on none if a second path has a round trip of 160 ms.

**Not tried yet:** to raise that bound to twice the longest deadline. A restart would then be noticed later on such paths.

**The tests.** It has no expected failure yet. `hawser sim --swarm 1 --seed 4200041947` gives the file at that commit.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| Two processes have the same key and generation, and the connection is idle on long, lossy paths | The second can displace the live one. This has no test | Run only one, or give them different generations |
