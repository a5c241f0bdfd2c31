# XO13. A host's reload makes a desk log commands that nobody gave

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** A host reloaded a new `rate` for its desks. The driver logged `assigned`, and then `released`.

**Cause.** The desk's notes end one stream at a time. It forgot the session at the first end, and took a last offer in the other stream for a new one. The host forgot the desk with the old connection, and then called the crane's word on that grant a release.

**Fix.** A desk reads no offer from a session's end until the next begins. A host remembers a desk until its reload is over, as it does a crane. Without that, the test still failed when its processes were stopped.

**Cost.** None. The cause is `desk_gone`, as for any end of that session, and does not name the reload.

**Test.** `a_host_that_renews_its_connection_to_a_desk_makes_that_log_no_command`.
