# XL4. Messages that a container had read were logged as `lost`

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** The application behind a published port restarted three times. The log named 18 messages that it had read, and none of the 75 that it had missed.

**Cause.** An ICMP error was charged to the oldest message of the last 500 ms.

**Fix.** An error names a message only if it quotes that one and no other, or if the socket that was just seen has gone. If it fits several, they are named `late` and count as `passed_on`.

**Cost.** While a proxy holds the port, or a rule rejects it, there is only the alarm.

**Test.** `what_a_container_has_read_before_its_restart_is_not_called_lost`, and `no_message_that_was_delivered_is_called_lost` for errors that come late or cut short.
