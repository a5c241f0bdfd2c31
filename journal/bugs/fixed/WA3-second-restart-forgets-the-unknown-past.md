# WA3. One more restart after lost files sends two-way replies to other clients

Status: fixed

**Found by** the outside test of the last fixes of the clock and the gateways (a model).

**How it shows.** A forwarder crashes with 1,000 open requests, and loses its state and `/dev/shm`. The next run crashes within two minutes, and loses only `/dev/shm`. The third uses ordinary ports at once, and 29 replies reach other clients. With c538f867 it is 37.

**Cause.** Only the table in `/dev/shm` said that the past was unknown. The second run's record looked complete.

**Fix.** The record has the bit of port 2, which no flow uses, until the table is complete. A start that finds it with another table uses stand-ins. The format is the same, so older records open as before.

**Cost.** One more write, two minutes after a first start. If the endpoint stops before that and the host boots, new clients of a server on another host wait until two minutes after the boot.

**Test.** `an_unknown_past_outlasts_the_table_until_two_minutes_are_over`.
