# F5. Nine safety rules could be removed, and no test noticed

Status: fixed

**How it showed.** With these rules removed, every test passed. No run came near enough to them, or another check hid their absence.

| rule | its test |
| --- | --- |
| Fragments of different messages are never joined | `fragments_of_different_messages_are_never_joined` |
| A stream's number gets no second epoch, which would have the same keys | `a_stream_number_gets_no_second_epoch` |
| An Open that was overtaken does not end the newer epoch | `an_open_that_was_overtaken_does_not_end_the_newer_epoch` |
| An epoch has the shorter of the two ends' deadlines | `an_epoch_has_the_shorter_of_the_two_ends_deadlines` |
| A release is saved | `a_crane_that_saves_its_state_remembers_a_release_after_a_crash` |
| The library makes a loss of a message that has run out in its queue | `a_message_that_runs_out_between_the_queue_and_the_application_is_a_loss` |
| The tunnel counts a packet that is late | `a_packet_that_ran_out_during_the_hand_over_is_counted_as_late` |
| Two-way UDP counts a datagram that is late | `a_datagram_that_ran_out_during_the_hand_over_is_counted_as_late` |
| Two-way UDP sends no request that has run out | `a_request_that_has_run_out_is_not_sent_to_the_server` |

The program is unchanged. The tunnel's test is skipped, and says so, where the user may not make a device.

Each rule was removed by itself, and each time its test failed.
