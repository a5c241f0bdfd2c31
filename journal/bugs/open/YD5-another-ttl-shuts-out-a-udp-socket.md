# YD5. With a TTL other than 64, a desk's new UDP socket is refused

Status: open

Found by the outside test of direct drives (a model), on real processes.

**How it shows.** A panel binds a fixed port again after a change of crane. None of 20 sockets is answered in 10 s.

**Cause,** from reading. `Segment::is_unforwarded` tests for a TTL of 64, so the socket seems to be behind a NAT. Each refused try renews the wait.

**Fix to try.** Ask the kernel whether it has a socket at that port. No fix has been built.

[Its script](../../../tests/open-bugs/drives/yd5-a-new-udp-socket-is-refused-for-as-long-as-it-tries.py) is expected to fail.
