# FD10. Behind a queue on loopback, a message that its socket dropped could get no number

Status: fixed

Found by repeating the tests with stops.

**How it showed.** `what_finds_a_socket_full_after_its_send_has_returned_is_named` failed in 2 runs of 125.

**Cause.** From reading: a round was judged by the socket's drops as a send 10 ms later had seen them. Its own messages could still be in the queue then.

**Fix.** Each round gets a fresh look, and none until 10 ms after a queue was seen to have emptied. That test then passed 485 runs of 485.

**Cost.** 20 more questions a second for a busy stream.

**Test.** `a_drop_that_comes_after_a_later_send_names_the_earlier_message_too`.
