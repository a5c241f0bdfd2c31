# R12. A centre takes its own gateways' ports, and fails to start

Status: fixed

**How it showed.** A centre of 250 cranes with `centre_gateway_base` at 40000 failed 10 of 10 starts with "Address already in use". With receive
streams there, it started, and held some of its applications' ports.

**Cause.** Each receive stream and each path binds port 0, and Linux draws from 32768 to 60999.

**Fix.** A gateway registers the ports that its file names (`hawser-io/src/named_ports.rs`), and a socket that draws one of them draws again.
A reload can name a port that was drawn before. A receive stream then moves to another source port, and keeps its epoch. The socket of a path or of a
two-way client cannot move, so that reload is refused, changes nothing, and says that a restart helps. Before, it blamed another program, or
sent the new stream's messages into its own socket.

**Tests.** The three of `own_ports::`, in a namespace whose kernel has 400 ports.

**The first case** (`own_ports.py`): no failure and no port held in 20 starts.

**Cost.** After such a reload an application sees its messages come from another port. Other programs can still take ports above 32767, so the guide advises lower ones.

## The attack

Only read, and nothing was found. A reload may name a port that a two-way client has just left, and a late reply would then enter that gateway; see O2. That was not run.
