# B14. A ring gave the old desk's commands after an assignment

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** In 32 of 60 changes, a read that began after the confirmation gave a command of the old desk.

**Cause.** Only another console voided unread messages. Another desk is only a new origin of the epoch.

**Fix.** The rule of E4 also voids each stream whose epoch has another origin than a new one, in rings and in the linked library. The connection says which epochs have an origin, since the others have random bits there.

**Cost.** Unread commands become losses at a change of desk.

**Test.** `no_command_of_the_old_desk_waits_in_a_cranes_ring_after_an_assignment`. It failed before the fix.

**Still open.** E3 applies to desks too.
