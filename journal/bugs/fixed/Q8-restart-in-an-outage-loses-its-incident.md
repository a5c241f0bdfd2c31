# Q8. Restart in an outage loses its incident

Status: fixed

**Found by** the outside test of monitoring (a model).

**How it showed.** After a cut of 10 s with a restart of the centre in it, that had no incident.

**Cause.** An open incident was dropped with its connection, and a new one counted nothing before it had heard the peer.

**Fix.** A connection that ends closes its incident, and a stop waits for the store. A gap of over 300 ms is on the disk while it lasts, so the next start stores it after a kill. A wait of over 3 s after a start is a gap.

**Cost.** Two small writes a second while a gap lasts. A stop waits up to 3 s for a stuck disk. The time for which a process was not running is only in its peer's incident.

**Test.** `no_view_is_kinder_than_the_applications_own_record`, and `a_lasting_gap_is_stored_once_and_only_when_its_process_has_gone`.
