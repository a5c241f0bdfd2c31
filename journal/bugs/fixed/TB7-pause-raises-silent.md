# TB7. A pause of the service raises `silent`

Status: fixed

**Found by** the fourth outside test of clients and connectors (a model).

**How it showed.** About 14 of 16 pauses of 1.5 s blamed a camera that had sent all the time.

**Cause.** The alarm counted its own thread's stall.

**Fix.** The time between two looks counts for at most 100 ms.

**Cost.** A starved thread raises the alarm later.

**Test.** `a_pause_of_the_service_is_no_silence_of_its_camera`, which failed before.
