# VF3. New sockets at a fixed port stay refused after a change of control

Status: open

Found by the outside test of the fixes of control and the tunnel (a model).

**How it showed.** 0 of 40 commands arrived from sockets that close at once, that are bound to the device, or whose first datagram fills the MTU and is lost.

**Cause.** The console found no socket in the first two cases, and marked only one datagram in the third.

**Fix of a part.** It asks with the device's index, and marks each datagram of a socket that has taken an ended flow's ports until that is answered. `a_socket_for_each_command_goes_on_at_a_fixed_port_if_it_is_bound_to_the_device` checks the first, and only the finder's script the second.

**Still open.** A socket that is closed before the console asks. If the ended flow had only such sockets, the next one that stays open is refused too. To free the ports whenever no socket is found was dropped on paper: a host behind NAT has none either, and its old writes would pass.

**Test.** [Its script](../../../tests/open-bugs/connectors/vf3-new-socket-at-a-fixed-port-stays-refused.py) is expected to fail.
