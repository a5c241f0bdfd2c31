# US6. A healthy crane with a standby counted `over_rate` drops

Status: fixed

Found by the outside test of an operator's shift (a model).

**How it showed.** A crane with a standby and two relays in each pool counted 8 a second.

**Cause.** A path answers one initiation in 10 ms, and counted the others as over the rate. But a standby calls through each relay of a pool, and a take repeats itself every 2 ms.

**Fix.** The answer also serves the next 16 initiations of its interval, which are no longer counted. Only those beyond are a flood.

**Cost.** A replay of under 1,700 initiations a second on a path shows in no counter. It gets no more answers than before.

**Test.** `sound_consoles_are_never_over_the_cranes_rate`. Before the fix, one take made 35 drops.
