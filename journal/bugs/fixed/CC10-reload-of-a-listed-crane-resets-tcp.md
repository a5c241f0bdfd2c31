# CC10. A reload of a listed crane reset the tunnel's TCP

Status: fixed

**Found by** the third outside test of clients (a model).

**How it showed.** A reload changed a path's `rate`. The same console kept control, but its flows were ended.

**Cause.** The peer's new guard did not know who had had control, and took the first word for a change.

**Fix.** The process keeps each peer's last holder beside its flows.

**Test.** `a_crane_that_a_reload_has_replaced_ends_no_flow_of_the_same_controller`.
