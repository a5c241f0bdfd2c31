# O1. With nothing listening at a receive gateway, no message gets a `lost` line

Status: a limit

**Proof.** UDP brings nothing back, and hosts limit their ICMP errors. For a message that draws none, two runs look the same from the gateway: in one it was dropped, and in the other it was read. Any `lost` line is false in the second.
An error that does come arrives a round trip later, and may quote no payload, so it can be about any earlier message.

**The default.** Another host's error names no message. Every kind raises an alarm with its cause: see [the decision](../../decisions/gateway-receipts.md), and `gateways/errors.rs` for the tests.
On the gateway's own host the error has come when the send returns, so there each message is a numbered loss.

## Up to 0.2.0

**How it showed.** 1,200 of 1,200 messages were counted as `unreachable`, and none was reported by number.

**The cause.** The socket's error was looked at only now and then, so it was not known which messages it was about.

**The fix.** The error is read after each batch. On the same host it has come by then, so that batch is reported as lost. A run of such messages gets one line every 50 ms. They get no frame, since nobody would read it.

**What is left: a gateway on another host.** That host sends about one ICMP error a second, and only a batch that draws one is reported. No exact fix is possible with plain UDP. For a
message that draws no error, two runs look the same from here: in one nothing listens, and in the other the application has just started and gets it. To report it is false in the second run.
To hold messages back until a probe draws no error would fail a crane for seconds after its application has started. The alarm `no_listener` is raised in both cases, and frames show the gap.

**The tests.** `with_nothing_listening_each_message_is_a_numbered_loss` is the first case, with 300 messages. It failed before the fix. `only_the_messages_that_found_nothing_listening_are_taken_for_lost`
has an application that goes and comes back. `with_nothing_listening_on_another_host_each_message_is_a_numbered_loss` is the expected failure.

**A test that had to change.** In `every_frame_arrives_intact_while_the_fibre_is_cut` the decoder ended before the camera did, and 13 messages that found nothing listening were now reported. The decoder now
goes on listening. The traffic, the fault and the assertions on losses and frames are the same.

**The cost.** One more system call for each batch at a receive gateway. If the application starts or ends within one batch's system call, all of that batch is reported as lost.

## The attack

**Found and fixed: a message could be both delivered and reported as lost.** Another host's error comes after the send has returned. If it was about a frame, it stayed in the socket, and
was counted against the next message, even if the application had started long before. The socket's error is now also read before each batch, which is one more system call.
Test: `an_error_that_came_late_is_not_counted_against_later_messages`. An application on another host that starts within the round trip of such an error can still have one batch reported wrongly.

**Found and fixed in part: the same bug in two-way UDP.** Requests to a server that was not running got no `lost` line. A socket towards a server on loopback is now connected, so the kernel tells at once.
Test: `each_request_to_a_server_that_is_not_running_is_a_numbered_loss`. For another host the proof above holds, and to connect would also fix the source address for the flow's life.

**Second reading.** The video test is as strict: it has the same traffic, fault and 120 checksums, and still allows no loss. Only ffmpeg's exit status is no longer looked at.

**A third review** read the changes for stale errors and for two-way servers on loopback, and found no fault beyond the known issue.
Its test `each_request_to_a_server_that_is_not_running_is_a_numbered_loss` failed once on a busy machine, and in 3 of 6 runs in which each `exec` was delayed. A process that another test is starting holds a copy of the server's socket,
so the server was not gone yet. The test now waits until that port is closed, with the same assertions, and passed 18 such runs.

**Second reading** of that wait: it is as strict. The requests and assertions are the same, and the probe goes from its own socket straight to the server's port, so the gateway sees none of it.

## A two-way server on another host

A fourth review covered the proof again. It holds for the messages that draw no error. But a two-way server on another host gave no `lost` line and no alarm at all, although its errors can be had without connecting.

**Fix.** Such a flow's socket queues its ICMP errors. A "port unreachable" counts against the flow's last request, which gets a `lost` line within 50 ms, and raises `no_listener`. The alarm ends two seconds after a request that draws none.

**Test.** `a_request_that_another_host_refuses_is_a_numbered_loss_and_raises_the_alarm`, over IPv4 and IPv6. It fails with the old program.

**Cost.** One more system call for each such request, and for each read of a flow's replies. A server that starts within the round trip of an error can have one request reported wrongly, as at a gateway.

**No fix is left** for the messages that draw no error.

## The sender's count

The sender still counted such messages as `received`. Now the receiver says with each tally that it cannot see the application's socket, and the sender counts them as `passed_on`.
Test: `what_only_left_for_another_host_is_not_counted_as_received`, at a gateway and in two-way UDP. A tunnel and a host with desks answer only for the way to that host, and still count as `received`.

[The manual](../../../docs/limits.md#what-no-transport-can-do) has what is left.
