# VF5. A crane's own outage gave it to the standby

Status: fixed

Found by the outside test of the fixes of control and the tunnel (a model).

**How it showed.** After 2 s with no link, a crane obeyed a standby that was c538f867, or had just restarted.

**Cause.** T28's fix told of deafness as of stalls, on which a crane acts at once. Only the standby's memory held it back.

**Fix.** Deafness has its own frame. The crane counts it only for the time in which it has heard that standby.

**Cost.** A crane of c538f867 skips the frame, so it keeps a deaf controller, as it did.

**Limit.** If the crane hears but cannot send, it is still only the standby that holds back. See [I22](I22-cranes-one-way-fade-causes-a-takeover.md).

**Test.** `a_cranes_own_outage_does_not_give_it_to_a_standby_that_knows_nothing_of_it`. It was not run before the fix.
