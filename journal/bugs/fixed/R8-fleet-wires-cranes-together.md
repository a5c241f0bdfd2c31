# R8. `hawser fleet` wires one crane's status into another's commands

Status: fixed

**How it showed.** The bases of `status` and `commands` were 100 apart, with 250 cranes. Crane 1 got crane 101's status as a command.

**Cause.** A file's inputs were compared with its inputs, and its outputs with its outputs.

**Fix.** `fleet/wiring.rs` compares outputs with inputs, before any file is written. It does so within each crane, and among all the hosts of the centres.
An input at `0.0.0.0` or `[::]` matches any address. An output to loopback matches only on its own host. A file that is written by hand may still chain two streams.

**Test.** `fleet::no_stream_delivers_to_a_port_from_which_another_sends`.

**The first case** (`fleet_ports.py`): refused, with both cranes and the port named.

**Cost.** An inventory does not say which addresses a host has. So one is also refused if an input at `0.0.0.0` has the port of an output to another machine.

## The attack

**The same bases mixed two outputs.** Outputs were compared with outputs only within one host's file. With an application on another machine, host `a` delivered crane 1's video and host `b` crane 101's status to one port.
That is refused now, unless both are framed with different ids. A standby's copy of a stream is no clash. Test: `two_hosts_deliver_no_two_streams_to_one_port_of_an_application`, which failed before.
The rest was only read.

**A third review** read the check of shared outputs, and found no fault.
