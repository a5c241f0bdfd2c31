# YO10. Two centres' hosts of one name are deployed to one machine

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** `roll_out` gave the machine `host-1` north's file and then south's, and exited with 0.

**Cause.** The script knows a host only by its name. A target is where a machine serves its metrics, and need not be where it takes `ssh`.

**Fix.** `roll_out` and `deploy` refuse a name that two files have. The other hosts still get theirs.

**Cost.** Such hosts are deployed to with `start_on ADDRESS FILE`. When one of the two leaves, the script still goes by the name.

**Test.** `deploy::no_machine_gets_the_files_of_two_hosts_of_its_name`.
