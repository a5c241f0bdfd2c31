# VW4. A silent stranger holds up a command's other requests

Status: fixed

Found by CI. It came with the view of the port, and no release had it.

**How it showed.** Another user listened under names like Hawser's, and never accepted. `hawser drain --undo` then said that no relay answers.

**Cause.** The requests of all threads share one runtime, which the first of them drives. The blocking `connect` to a local socket had moved inside it. If a stranger's thread came first, no other request got its answer for 5 s.

**Fix.** A local socket is connected before the runtime is entered.

**Test.** `no_number_of_a_strangers_names_stops_a_take_a_release_or_a_drain`, unchanged. With two at once on two cores it failed 9 of 24 runs before.
