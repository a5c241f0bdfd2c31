# YO8. A host that grows by reloads keeps the threads of its start

Status: open

Found by the outside test of the operator's tools (a model), on real processes.

**How it shows.** The rolling upgrade starts a host with one crane, and adds the rest by reloads. 96 cranes were then on one thread, where a start gives three.

**Cause.** The threads are counted once, since a connection cannot move without losing messages.

**Not tried.** A reload could start threads for the groups that it adds. But the kernel steers listening paths by the number of threads, so that number would have to stay for those.

**Remedy.** Set `threads` for a host that will grow, as the upgrade's steps now do. If `hawser fleet` wrote it while cranes are left out, the hosts would refuse the first file of the whole fleet.

[Its script](../../../tests/open-bugs/operations/yo8-a-host-that-grows-by-reloads-keeps-one-thread.py) is expected to fail.
