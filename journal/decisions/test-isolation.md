# Each test has its own namespace, ports and messages

**The problem.** In 0.1.0, `reload::a_relay_that_has_nowhere_to_send_its_streams_waits_only_so_long` once failed with "at 0:
wrong bytes, or another test's". It kept no copy of the bytes. Wrong bytes would break Hawser's first promise, so a likely
explanation was not enough.

**The cause.** The program's tests reserved their ports, except `lab::hosts_that_share_only_a_command_line_come_to_one_verdict`.
That one took ports that were merely free, killed one of its hosts, and let the others send clock probes to the dead host's
port for twelve more seconds. A test that was then given that port for its gateway had those probes carried, intact, to its
own receiver.

The evidence is from 0.1.0's program, with tests changed only to print their ports and the wrong bytes:

| runs of the reload test | failed |
| --- | --- |
| beside the hosts test, with its gateway forced onto the dead host's port | 5 of 5, all "at 0" |
| on that port, after the hosts test had ended | 0 of 5 |
| beside the hosts test, with nothing forced | 1 of 8,226 |
| without the hosts test | 0 of 8,225 |

Each wrong message that was printed had a probe's 40 bytes, and began with that hosts test's start time. In the unforced
failure, the gateway and the dead host both had port 13540. The first failure's bytes are gone, so this shows a cause that gives
the same symptom, and no other cause in 16,000 runs. By that rate, about one run of the whole suite in 200 would fail so. The
first failure came within seven runs, which is early but possible.

**Options.**

| | for | against |
| --- | --- | --- |
| A loopback address for each test | Needs no privilege. | `hawser init` and the README's commands say 127.0.0.1, IPv6 has one loopback address, and wildcard sockets see all of them. |
| Run each test again under `unshare` | Works without root where user namespaces do. | Every test must remember a first line. Many containers forbid it. |
| A network namespace for the test's thread | No test can forget it: reserving a port or making a fixture does it. | Needs `CAP_SYS_ADMIN`. |
| Ports reserved until the process ends | Needs no privilege, and holds against other runs and users. | Only among tests that reserve. |

`hawser-testkit` does the last two. Tests that make links or mounts still run again under `unshare`. The lab and the independent
checker choose a random address in 127/8 for each run, as before. A message now starts with its index and its author, so a failure
says "a stranger's message 7, from test X" or "this test's message 7, CORRUPT at byte 40".

**Other failures that repeated runs found.** Crowding the tests on a few cores found more than repeating them did.

| failure | rate | cause | change |
| --- | --- | --- | --- |
| The hosts test could not bind a port. | 1 of 27 runs | The same missing reservation. | It reserves. |
| The lab outlived SIGINT. | Always, in a script's background job | The shell ignores SIGINT there, and children inherit that. | The fixture restores the signal. |
| The dissector showed a malformed packet. | 8 of 147, on crowded cores | A relay that was held up sent two "taken" replies in one GSO run, which the dissector did not split. | It splits runs of handshake packets. |
| The dissector missed a flow. | 1 of 147 | A socket was given port 34980, which Wireshark takes for EtherCAT. | The guide and the test set `udp.try_heuristic_first`. |
| `hawser status` did not name one of three MTU black holes. | 5 of 40, on crowded cores | A slow stream was cut to fit two paths before the third had lost enough large packets to be probed. | Every path is probed once messages are cut: 0 of 62. |

**On a starved machine.** With two busy loops for each core, `many_peers`, `independent`, the GStreamer tests and all of `program` pass. With twelve, three failed:

| test | why | change |
| --- | --- | --- |
| `independent` | An end said `overloaded`, which was true, and the checker took every alarm for false. | It accepts that alarm if its own proxies held up over a tenth of the datagrams. |
| GStreamer | The emulated radios stayed slow, so x264 did not reach its full rate. | The rate need only rise if the kernel says that the encoder waited for a core twice as long as it ran. |
| `many_peers` | A sixth of two cores did not carry 1,200 streams' messages within their 300 ms. | None. |

**`many_peers` again.** It timed out once at a load of 100, so it was compared with 2b92335, side by side. The test was not changed.

| the machine had other work, with a load of 40 to 190 | 2b92335 | after the fixes |
| --- | --- | --- |
| on 22 or 27 cores: passed | 5 of 5 | 5 of 5 |
| its time there, and its processor time | 37 to 44 s, and 30 to 33 s | 39 to 43 s, and 29 to 33 s |
| held to one or two of those cores, most with `nice` or beside another copy: timed out | 11 of 20 | 14 of 21 |
| stopped for three quarters or more of 6 s, half way through: not finished after 50 s | 2 of 3 | 3 of 3 |

So it costs the same, and both can stick. These runs are too few to show whether it sticks more often now. It needs about a core to be safe, and not a third.
When it sticks, the same streams get nothing for tens of seconds, while the process takes all the processor time that it can get. Their senders have epochs, and see 30 to 70% loss.
This is [D10](../bugs/open/D10-idle-peers-keep-a-thread-overloaded.md), which has a test in virtual time and no fix.

**Not solved.** The `neighbours` tests require half of a stream's messages within 60 ms, which is a rate on real processes. With a
load average of 80 to 145 on 32 cores, they failed in 4 of 14 runs. In one of those, 89% missed before the attack began.
Pinning to cores was suspected, but 24 busy loops on the same cores caused no miss, with or without it.

**Wall time.** Cargo runs one test program at a time, and those on real processes mostly wait. `scripts/test` now runs one for
every four cores, with the simulations at a lower priority. On 32 cores that other work shared, that took the suite from 110 s to 39 s.
`cargo-nextest` was not tried: it starts a process for each test, and eleven tests share one 30 s run of the independent checker.
