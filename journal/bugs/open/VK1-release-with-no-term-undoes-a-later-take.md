# VK1. A release with no term undoes a later take whose answer was lost

Status: open

**Found by** the outside test of the last fixes of control and tunnels (a model).

**How it shows.** A console that is cut off restarts, releases and takes. The crane obeys, the answer is lost, and the release then stops it. c538f867 has it too.

**Cause,** by reading. `term_before_take` is `Term::NONE`, which the crane never compares.

**Fix.** No time. To try: use the term just before the offered one.

**Test.** Its script is expected to fail.
