# JM1. A crane's release is refused, and has stopped the driver

Status: fixed

Found by [the model's strict judge](../../decisions/one-order-judges-control.md). It was not played on real processes.

**How it showed.** A standby had taken the crane over, and its first host did not know yet. A release there made the driver a watcher, and then answered `not_in_control`.

**Cause.** A host stops the driver at the command. It learnt afterwards that the takeover had come first, and answered as if it had done nothing.

**Fix.** A release that may have stopped a driver answers `unconfirmed` then.

**Cost.** The driver still stops, although the crane is not released. To wait for the crane's word would let a host that is cut off stop nobody.

**Test.** `a_cranes_release_that_has_stopped_its_driver_is_not_refused_although_the_host_had_lost_the_crane`.
