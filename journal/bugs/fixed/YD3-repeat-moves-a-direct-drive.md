# YD3. A repeat at a host that has just restarted moves a direct drive onto it

Status: fixed

Found by the outside test of direct drives (a model), on real processes.

**How it showed.** A client repeated an assignment until a restarted host accepted it. The driver's epochs ended, and it then drove through the host.

**Cause.** The host heard the desk before its first note, and took an unknown route for the one through itself. And until the crane had answered for the desk's grant, the same assignment counted as a new one.

**Fix.** An assignment starts only once the desk has sent a note in this session and, if it claims the same, the crane has answered for that.

**Cost.** It waits for those, about a round trip. After 1 s it fails as `not_connected` or `not_in_control`, with no effect.

**Test.** `a_repeat_keeps_its_grant_at_a_host_that_has_yet_to_hear_of_it`.
