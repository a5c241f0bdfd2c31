# FD9. One stray packet made the rest of a sound epoch count as `passed_on`

Status: fixed

Found by the outside check of the first fixes (a model). It came with the fix of FD4. No message is lost or named, and the service level is not touched.

**How it shows.** The host gets one multicast a second that it has not joined. Of a stream with one message a second, all ten were read and none counted as `received`. At 50 a second, 20 drops a second at the firewall did it within a second.

**Cause.** The host's count has every packet that reaches no protocol. A round with no later send, or with one drop within a bracket, gets no verdict. `Unseen` then holds for the whole epoch.

**Fix.** `Unseen` has a count, so a doubt costs only its round. A last datagram that still lies in its socket is evidence, and a count that falls back has shown no drop. Without that evidence, `what_a_firewall_drops_before_a_socket_of_this_host_is_named_with_an_alarm` failed in two of five runs, probably at the IPv6 multicasts of a new link.

**What stays.** A quick reader leaves nothing to see, so a round in which the host drops something else can count as `passed_on`.

**Tests.** `a_message_in_doubt_does_not_keep_the_later_ones_from_counting_as_received` and `the_last_messages_count_as_received_while_the_socket_has_them_although_others_are_dropped`.
