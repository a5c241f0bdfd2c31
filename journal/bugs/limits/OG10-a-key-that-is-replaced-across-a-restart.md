# OG10. A desk's key that is replaced across its host's restart ends no direct drive

Status: a limit

Found by [the outside check under load](../../runs/check-under-load.md) (a model), on real processes.

**How it shows.** A desk's `key_version` is raised in one step, with no revocation, and its host starts with that file. The old desk drives on until it is released, or its tokens end within 48 hours. The same holds for a standby that takes over with that file. Only a reload of the crane's present host ends the drive.

**Cause.** A drive has a key of its own, which a host makes for one grant. The desk's key only admits it to that host.

**Why the host cannot end it.** A host's file after that edit is the same as after the three steps of a rotation: `hawser fleet` wrote both, and they differ in one comment. A rotation ends no epoch, though any host may restart in it, and a driver must outlast a cut from all hosts.
So a host that starts with that file, and does not hear the driver, sees the same in a case where it must keep the drive. Only a reload sees the step itself.

**What would tell them apart,** and was not built:

- The host's disk keeps the keys under which it last heard each desk. An empty disk would still end nothing, and an old one would end a sound drive.
- The crane's record keeps the key. Each host has another for that desk, so only the granting one could compare it, and each rotation would have to reach the crane.

A revocation needs neither: its version is in the record, and the relays enforce it with no host. The manual [lists this limit](../../../docs/limits.md#security), and [asks for one](../../../docs/fleet.md#rotating-a-key) with each key that may be stolen.

**Tests.** `a_host_that_starts_with_another_key_for_a_driver_lists_that_as_unheard_and_can_release_it`, and for the revocation `a_drive_ends_when_its_host_learns_that_the_desk_is_revoked_or_another_or_not_direct`.
