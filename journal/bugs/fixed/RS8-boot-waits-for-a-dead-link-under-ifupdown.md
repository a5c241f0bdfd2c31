# RS8. Boot waits for a dead link under ifupdown

Status: fixed

Found by the outside test of backups and restores (a model).

**How it showed.** Under ifupdown, a dead link with DHCP held the service up for a minute.

**Cause.** `After=network.target`.

**Fix.** The units are not ordered after the network. `hawser-shutdown.service` is, and waits for them at a shutdown.

**Test.** `nothing_waits_for_a_dead_link`, in `the_units_work_under_a_real_systemd`. The order at a shutdown has no test.
