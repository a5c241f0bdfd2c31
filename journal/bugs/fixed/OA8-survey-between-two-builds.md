# OA8. A survey between two builds blames the link

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** With c538f867 at one end, a survey ran to its end, blamed the link and kept nothing.

**Cause.** The encoding of an arrival had changed, with no version.

**Fix.** An arrival has its first encoding again, and a stand-in has a number that an old prober ignores. The challenge ends with a version, and a prober refuses any other than its own.

**Cost.** One byte in a challenge. An old listener must be upgraded, since it keeps no stand-ins, and a full link would look faded.

**Test.** `a_listener_of_version_0_is_refused_at_its_first_answer` and `a_prober_of_version_0_can_read_the_arrivals`.
