# KD3. A release that came on an early connection is undone by an older command

Status: fixed

Found by the outside test of compare-and-set (a model), on real processes.

**How it showed.** A client connected, and 0.8 s later sent a release with a fresh `listed_at`. An assignment or a take that was listed in between then succeeded.

**Cause.** No command counted as later than its connection.

**Fix.** It counts from its date, unless that lies in the future. A release with no date still counts from when it connected.

**Cost.** None.

**Test.** `a_command_on_an_early_connection_counts_from_its_date`.
