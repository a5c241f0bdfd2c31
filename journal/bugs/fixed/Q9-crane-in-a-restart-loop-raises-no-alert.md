# Q9. Crane in a restart loop raises no alert

Status: fixed

**Found by** the outside test of monitoring (a model).

**How it showed.** A crane was dead for 22 s and up for 16, again and again. No alert fired.

**Cause.** `for: 30s` started again at each return, and time down was no part of `deadline_missed`.

**Fix.** A stream that works again has that trouble while over 0.1% of its last minute was down. The rules for processes, paths, exposure and the target rate also fire for a fault that keeps coming back.

**Cost.** A single restart of a crane raises `HawserDeadlineMissed` for a minute.

**Test.** `a_dead_peer_counts_as_missed_although_no_loss_has_a_number_and_is_a_trouble_after_its_return`, and the last case of `alerts.test.yml`.
