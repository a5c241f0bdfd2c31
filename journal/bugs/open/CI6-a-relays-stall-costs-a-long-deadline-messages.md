# CI6. A relay's short stall loses messages whose deadline is seconds away

Status: open

Found by a run with stops: `tunnel::desks::modbus_and_a_camera…` failed in 8 of 30, and in 2 of 28 at bffc3c7e.

**How it shows.** `desk_tunnel.back` has one path and a deadline of 5 s. After a stop of 300 ms, some of its messages are reported lost, 5 s later.
Each loss has its number, and none is late. The test's Modbus client over UDP never repeats a request, so it waits for ever.

With no tunnel, and 350 messages a second, four stops of 300 ms gave this, in one run each at bffc3c7e:

| stopped | lost, of 5,250 |
| --- | --- |
| the relay | 243 |
| the sender, or the receiver | 0 |

**Cause,** from reading and from that count. The relay wakes to 105 packets, and drops what would wait over 10 ms at the path's rate (`FORWARD_BACKLOG`), whatever the deadline.
At 45 Mbit/s about 44 pass, which leaves 61 for each stop. The sender then does not repair so large a gap, as in [XS6](XS6-a-blackout-stops-a-long-deadline.md).

**Fix to try.** That of XS6: send what is unconfirmed again. A longer queue at the relay would delay the commands that share the path. No fix has been built, and the test is unchanged.

**Not traced.** In one run, a TCP connection was refused after a confirmed assignment, and no log was kept.
From reading, a desk resets a call whose SYN its kernel has repeated before the desk has read the first one (`age_of_call`). That would need a stall of a second.

[Its script](../../../tests/open-bugs/scale/ci6-a-short-stall-costs-a-long-deadline-messages.py) is expected to fail.
