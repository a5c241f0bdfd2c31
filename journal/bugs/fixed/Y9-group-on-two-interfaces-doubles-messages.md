# Y9. Group on two interfaces doubles messages

Status: fixed

**Found by** the outside test of field conditions (a model).

**How it showed.** A host with two interfaces on one switch carried each datagram of a group twice.

**Cause.** The group was joined on both.

**Fix.** That of G18: a gateway hears one interface.

**Cost.** That of G18. The finder's file names no interface, so it now carries nothing until it has one.

**Test.** `a_host_with_two_interfaces_on_one_switch_carries_each_datagram_once`.

**Why the finder's script cannot be played.** Neither its file nor a route names an interface, so its gateway hears nothing. It holds with `interface`.
To make it hold, the gateway would have to choose a link that nobody named. It cannot tell a camera's switch from a modem's link, and that guess was G18. So such a file of c538f867 needs the key; the upgrade steps, a warning and an alarm say so.
