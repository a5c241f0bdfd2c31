# YD1. After a desk's reload, its direct drives keep the old deadline and order

Status: fixed

Found by the outside test of direct drives (a model). No release had it.

**How it showed.** A desk with two hosts reloaded a deadline of 100 ms in place of 400. All 390 pictures then came after 150 to 291 ms, and none was named.

**Cause.** A drive's streams have the settings of the desk's ports. One host's old stream kept a port open until the other's new one had joined, so the port kept the old settings.

**Fix.** A port takes the settings of the reload that joins it, and the drive restarts that stream.

**Cost.** A gap of two round trips in that stream.

**Test.** `a_direct_drive_takes_the_deadline_of_its_desks_new_file`.

**Not covered.** By reading, a new `distance` or `clock_error` holds only from the next assignment.
