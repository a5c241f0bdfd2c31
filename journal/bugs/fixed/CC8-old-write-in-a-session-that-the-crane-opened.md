# CC8. An old write passed in a UDP session that the crane's side had opened

Status: fixed

**Found by** the third outside test of clients (a model).

**How it showed.** A device registered, and got its answer. The server wrote during a release, and 5 of 5 repeats arrived after the take.

**Cause.** A packet from the crane's side began no flow, so the server's answer counted as a request that nobody had answered.

**Fix.** It begins one, which counts as answered from the first packet towards the crane.

**Test.** `a_session_that_the_cranes_side_has_opened_can_be_ended_once_it_has_its_answer`.
