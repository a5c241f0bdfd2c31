# QC7. A change of a host's first desk brings an ended drive back

Status: fixed

Found by the outside test of the core (a model), on real processes. No release has it.

**How it showed.** A driver was out of its host's reach. Its crane was removed and put back, another desk was removed, and the host restarted. The driver went on. So it did if the host had started with no desks.

**Cause.** The saved list of cranes was named by the host's key for its first desk, and only at the start.

**Fix.** The host writes it under the keys of its first desk and its last, renames it at each reload, and at its start looks under every desk's.

**Cost.** A second small file, and one public key to compute for each desk at a start.

**What remains.** The list is lost if one restart removes both of those desks.

**Test.** `a_host_recalls_that_a_crane_has_left_although_its_first_desk_has_gone`, which failed before.
