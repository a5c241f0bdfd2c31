# ZL7. Through a host, what nobody got counted as `received`

Status: fixed

Found by the outside test of the gateways' fixes (a model), on real processes.

**How it showed.** The way from the host to the crane was cut. The crane got no command, and the desk counted 286 as `received`.

**Cause.** A host confirmed messages as if it were their reader.

**Fix.** It says that it only passes them on, for commands and for a crane's streams.

**Cost.** An Unseen frame with each tally. Those streams now count as `passed_on`.

**Test.** `what_goes_through_a_host_counts_as_passed_on_and_never_as_received`, which failed before. The script held.
