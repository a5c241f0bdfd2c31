# O7. A standby uses up the controller's urgent allowance at a relay

Status: fixed

**How it showed.** It was found by reading, and then proved. At an overloaded relay, a standby with only its token sent 2,000 short records a second. The controller delivered 10 of 200 commands.

**Cause.** The allowance was kept for each role, so all consoles shared one, and exceeding it barred the connection. The same mistake was in two more places: a standby's hop report could name the controller's
streams as urgent, and its records waited in one queue with the controller's while the connection was deferred.

**Fix.** Each end has its own allowance. A standby loses what exceeds it, and bars nobody. Its list of streams makes no record urgent. Its deferred records have a queue of their own, which gets every second place.

**Tests.** `a_standby_cannot_use_up_the_controllers_allowance`, which now delivers 200 of 200, and `a_standbys_flood_does_not_hold_up_the_controllers_records`.

**Cost.** An overloaded relay may forward up to 2 Mbit/s more for each standby, within that standby's sixteenth of the hop.

Source files are under `crates/hawser-proto/src/`.

## The attack

A second engineer added the missing test, `a_standbys_list_makes_no_stream_urgent`. Without that rule the relay forwards half of the standby's sources.
For it, `commands_beside_a_standby` takes a list and also returns the refusals. The first test's workload and limit are unchanged.

By reading only: if a controller is barred and then loses the crane, the rest of its 5 to 10 s applies to its successor at that relay. It cannot renew the bar as a standby.
