# ZD6. A drive that a host's reload has ended is logged as `released`

Status: open

Found by the outside test of the fixes of commands (a model), on real processes.

**How it shows.** A host's reload starts its connection to a desk anew, so a desk that drives through it loses its crane. The desk's log gives the cause `released`.

**Cause,** by reading. The host forgets why it has ended the grant when it removes the desk. It then finds that the crane lacks the grant in the same run, and `handle_absence` takes that for a release.

**What would fix it.** Nothing was tried. The host could keep the desk's ends through a reload, as it keeps a release.

[Its script](../../../tests/open-bugs/drives/zd6-a-hosts-reload-is-logged-as-a-release.py) is expected to fail.
