# YD5. With a TTL other than 64, a desk's new UDP socket is refused

Status: fixed

Found by the outside test of direct drives (a model), on real processes.

**How it showed.** A panel bound a fixed port again after a change of crane. None of 20 sockets was answered in 10 s.

**Cause.** A TTL other than 64 was taken to mean a socket behind a NAT. Such a port stays shut until it has been silent, and each try renewed that wait.

**Fix.** Before it refuses for that reason, the desk asks its kernel. If that has a socket with the datagram's addresses, and no NAT entry has given them to another, the socket's own age decides. All 20 are answered.

**Cost.** Two questions to the kernel for each datagram of such a port, for 150 s after a change. A socket that closes before its datagram is read is still refused.

**Elsewhere.** The hosts' tunnel uses the same test to tell that a socket has closed (`guard.rs`, `parse_bounce`). That was not changed, nor played with another TTL.

**Test.** `a_new_socket_of_this_host_passes_at_an_old_port_whatever_its_hop_limit`.
