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

A separate review added the missing test, `a_standbys_list_makes_no_stream_urgent`. Without that rule the relay forwards half of the standby's sources.
For it, `commands_beside_a_standby` takes a list and also returns the refusals. The first test's workload and limit are unchanged.

A controller that was barred and then lost the crane left the rest of its 5 to 10 s to its successor at that relay. A third review proved it: the successor delivered 0 of 50 urgent sources, and now all.
A console's bar counts only while that console is in control, and holds again if it takes the crane back. `a_console_that_takes_the_crane_does_not_inherit_the_bar_of_the_one_before` fails without that.

**Second reading** of `commands_beside_a_standby`, by the third review. With an empty list it sends the same bytes as before, and the first test asserts the same. It is as strict.
Its set-up then moved, unchanged, into two functions that the new test shares.

**Second reading** of that move and of the fix for the inherited bar, by a fourth review. `overloaded` and `config_of(victim, 0, 1)` give the same world, victim, token and seed as before.
The workload and both tests' assertions are unchanged, so they are as strict. The reading found no fault in the fix. A barred console that loses control gets only what any standby gets, and two hand-overs do not end its bar.
The crane's own bar still holds for every console.

## A take during a bar

A fifth review proved what had only been read: while the controller was barred, 0 of a standby's 50 Initiations reached the crane. So with no other path, nobody could take the crane from a console that floods.

**Fix.** While the controller is barred, a standby's Initiations and Control packets pass within its own allowance, and its Status says *only urgent*. With the first part alone the test still failed, since a refused end holds its Control packets back.
The crane then names the new console in its hop report, which ends the bar.

**Test.** `a_console_can_take_the_crane_while_the_controller_is_barred`. It also shows that the standby's sources and the barred console's Control packets are still dropped. It plays bare hops, and not a whole take.

**Cost.** The relay checks the tag of a barred console's Control packets, if the connection has a standby there.

**A separate review** read this, and ran nothing. A standby gains only Initiations and Control packets, within its own allowance. The older test in `urgent.rs` has the same steps and assertions.
