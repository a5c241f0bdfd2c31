# Y17. `hawser drain` found no relay from a container with its own process ids

Status: fixed

Found by the outside test of field conditions (a model).

**How it showed.** It said "no relay answers on this machine".

**Cause.** As in [Y5](Y5-service-in-a-container-refuses-rings.md): the kernel gives the relay the process id zero there, which rustix takes for an error.

**Fix.** The credentials are read with nix. That was the last use of rustix's call.

**Cost.** None.

**Test.** `drain_finds_a_relay_whose_process_it_cannot_see`. It failed before the fix.
