# FD9. One stray packet makes the rest of a sound epoch count as `passed_on`

Status: fixed in part

Found by the outside check of the first fixes (a model). It came with the fix of FD4. No message is lost or named, and the service level is not touched.

**How it shows.** The host gets one multicast a second that it has not joined. Of a stream with one message a second, all ten were read and none counted as `received`. At 50 a second, 20 drops a second at the firewall did it within a second.

**Cause.** The host's count has every packet that reaches no protocol. A round with no later send, or with one drop within a bracket, gets no verdict. `Unseen` then holds for the whole epoch.

**Fix, in part.** A last datagram that still lies in its socket is evidence, and a count that falls back has shown no drop. Without the first, `what_a_firewall_drops_before_a_socket_of_this_host_is_named_with_an_alarm` failed in two of five runs, probably at the IPv6 multicasts of a new link.

**Left.** A quick reader leaves nothing to see. Let the tally count the messages that were passed on, so that a doubt costs only its round.

**Test.** `the_last_messages_count_as_received_while_the_socket_has_them_although_others_are_dropped`. What is left has none.
