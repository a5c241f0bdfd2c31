# LD8. A desk or a host logs its own stop as its peer's

Status: fixed

Found by playing [a lead](../../runs/leads-of-control.md) of an outside test (a model).

**How it shows.** After SIGTERM, a desk's last `desk` line has the cause `host_gone`, and a host's has `crane_gone`, although that peer runs on. A reload that removes the peer or its streams gives the same causes. The assignment ends as it should.

**Cause,** by reading. A stop removes each stream as a reload does, and `switchboard::Cause` has no value for a stop.

**Fix.** A process that is stopping logs the cause `stopped`.

**Test.** `a_desk_and_a_host_log_their_own_stop_as_that`.
