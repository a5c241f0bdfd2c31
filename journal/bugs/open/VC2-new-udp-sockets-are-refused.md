# VC2. New UDP sockets are refused after a change of control

Status: open, and fixed for ports that have been silent for 150 s

Found by the outside test of the fixes of readers and sockets (a model).

**How it showed.** After 8,000 polls, a release and a take, 106 of 400 new sockets got "connection refused".

**Cause.** The kernel gives a new socket the port of an ended flow. Each change of control also renewed all such flows, even those that were closed hours ago.

**Fixed.** A change renews no flow. An idle flow that writes while its console has no control still stays ended.

**Cost.** A session that has been idle for 150 s counts as a new flow right after a take, where it did so only 150 s later.

**Test.** `a_change_of_control_shuts_no_port_that_was_given_up_long_before`. It failed before the fix.

**What is left.** Ports that were used in the last 150 s, as in the case above. A restart counts as a use, since the memory has no times. UDP shows neither an open nor a close, so a new socket's datagram can equal an old socket's repeat in every byte. To pass one is to pass the other.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| After a change of control, a new UDP socket gets the port of a flow of the last 150 s | It gets "connection refused" | Try again with another socket, or list the server's port in `keep_udp` |
