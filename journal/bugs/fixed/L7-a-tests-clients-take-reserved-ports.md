# L7. A test's clients could need a port that its ends had reserved

Status: fixed

**Found by** a run of the program's tests.

**How it showed.** `an_endpoint_with_other_files_takes_no_port_of_one_that_has_stopped` failed once, with `AddrInUse` at a client's `bind`.

**Cause.** Its clients used ports 5000 to 5099, and its ends random ones from 2000 to 15999. By that count about one run in 35 failed. The product had no part in it.

**Fix.** The clients use ports from 20000. Nothing else of the test changed, and it cost nothing.
