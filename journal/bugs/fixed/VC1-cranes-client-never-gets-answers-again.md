# VC1. A UDP client on the crane got neither answers nor errors after a change of control

Status: fixed

Found by the outside test of the fixes of readers and sockets (a model).

**How it showed.** After a release and a take, 20 of 20 questions from one socket got nothing.

**Cause.** Only the sender of a refused packet got the ICMP error. Here that is the server, which cannot open another socket.

**Fix.** After a refusal, the next packet from the crane's side draws an error too. It still passes, so a flow that only sends from the crane gets none.

**Cost.** A client with a fixed port gets errors until it pauses for 150 s, unless its port is in `keep_udp`. No port is spared by default.

**Test.** `a_client_on_the_crane_is_told_when_its_answers_are_refused`. It failed before the fix.
