# J7. The upgrade from 0.2 gives a crane to its standby

Status: fixed

Found by the outside test of operations (a model).

**How it showed.** The relay, the crane, the standby and the controller were upgraded 2 s apart. The standby then had the crane.

**Cause.** The crane cannot hear a controller of the old protocol, and took that for its failure.

**Fix.** A controller that is read from a line of 0.2 is marked `awaits_upgrade`. Its silence causes no takeover until a session has started. The mark is in the copy in memory, so it outlasts a restart. c538f867 ignores it.

**Rejected.** A `WrongVersion` is no evidence: anyone can cause one, and a relay does not pass it on.

**What no fix can mend.** If the controller is upgraded first, a crane and a standby of 0.2 make the takeover between them. No program of a later version takes part, or speaks their protocol. [The manual](../../../docs/limits.md#what-no-transport-can-do) lists it.

**Cost.** A crane whose controller dies during the upgrade needs a take.

**Test.** `an_upgraded_crane_allows_no_takeover_until_it_has_heard_its_controller`.
