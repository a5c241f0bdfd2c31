# LB1. The lab failed to start on a port that was in use

Status: fixed

**How it showed.** With `--no-proxies`, a relay sometimes ended with "Address already in use". With 200 ephemeral ports, four runs of four did.

**Cause.** The lab asked the kernel for an ephemeral port, closed the socket, and wrote the port into the relay's file. Any of the cranes' sockets could get it before the relay started, or while that was killed.

**Fix.** Every port that the lab assigns now lies below the ephemeral ones. Those that listen on all addresses have a range of their own, and a lock against other labs.

**Test.** `no_socket_takes_the_port_of_a_relay_that_has_yet_to_start`.
