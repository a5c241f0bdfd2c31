# O1. With nothing listening at a receive gateway, no message gets a `lost` line

Status: fixed in part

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
