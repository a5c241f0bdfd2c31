# Y9. Group on two interfaces doubles messages

Status: fixed

**Found by** the outside test of field conditions (a model).

**How it showed.** A host with two interfaces on one switch carried each datagram of a group twice.

**Cause.** The group was joined on both.

**Fix.** That of G18: a gateway hears one interface.

**Cost.** That of G18. The finder's file names no interface, so it now carries nothing until it has one.

**Test.** `a_host_with_two_interfaces_on_one_switch_carries_each_datagram_once`.

The first script names no `interface`, so its gateway hears nothing. It holds with one.
