# KL11. A gateway that was added could take an old one's source port

Status: fixed

Found by the outside test of the fixes of numbers (a model), on real processes.

**How it showed.** After a restart, an unchanged gateway sent from another port. It came with the fix of [XL10](XL10-rtcp-comes-from-a-new-port.md).

**Cause.** Of two with the same first choice, the lower address got it.

**Fix.** Each gateway notes its port, and keeps it until a boot. After that the first in the file gets it.

**Cost.** One note for each gateway.

**Test.** `a_gateway_that_is_added_takes_no_older_ones_source_port`.
