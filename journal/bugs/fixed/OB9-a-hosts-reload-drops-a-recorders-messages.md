# OB9. A host's reload or stop dropped a recorder's messages with no number

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** The crane's epoch ended cleanly at 72, and the desk was told a clean end at 62.

**Cause.** The host closed its streams to desks together with the crane's, which go on delivering for a round trip.

**Fix.** The desks' streams close after all others. A crane that leaves the file also lets what waits for its desks run out.

**Cost.** A reload that removes or changes a desk's stream waits for the others before it starts any.

**Test.** `a_desk_gets_all_that_its_host_has_when_that_reloads_or_stops`. It failed before the fix.

**Not covered.** Commands that a desk sends while the host closes its stream to the crane. No desk counts those as confirmed.
