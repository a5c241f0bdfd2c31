# XL10. Source ports changed at a restart

Status: fixed

Found by the outside tests of clients, of reports from the field and at the system's limits (models), on real processes.

**How it showed.** RTCP came from a new port in each run (XL10), so `rtpbin` ignored it (XF13). With 1,000 cameras, up to 25 players got their video from another port at each restart (XL12, XS1).

**Cause.** The RTCP socket took any free port. So did the paths' sockets, before later gateways had bound theirs.

**Fix.** The RTCP socket chooses its port as a gateway does. One owner, `SourcePorts`, gives out all those ports before any socket opens, in a fixed order, and no socket takes one as "any free port".
It reserves them and does not bind them, so that a worker still opens its own. Another program can take a port in between, as it can while the service is down.

**Cost.** A hash and a look at the notes for each gateway, at a start and a reload.

**Test.** `no_other_socket_of_the_service_takes_a_gateways_source_port_even_after_a_boot_or_a_reload`, which failed before. The scripts of XL10, XL12 and XF13 held. That of XS1 was not played to its end, for lack of idle cores.
