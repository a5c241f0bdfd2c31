# XD8. A cut-off host that drops a crane ends its drive

Status: fixed

Found by the outside test of desks (a model), on real processes.

**How it showed.** A host was cut off, and the crane left its file. The desk drove through the standby, and lost the crane when it heard the first host again.

**Cause.** The desk obeyed that host's end. The script held after OF1's fix, which ignored such an end while another host served the desk. But the end stayed in the offers, and acted in the next moment with no host, as in the standby's restart.

**Fix.** The desk remembers which host has last served it, and believes only that one about an end that the crane has not confirmed.

**Cost.** None.

**Test.** `a_host_that_has_lost_a_crane_ends_no_drive_by_dropping_it_and_confirms_no_release`, which failed at that restart.
