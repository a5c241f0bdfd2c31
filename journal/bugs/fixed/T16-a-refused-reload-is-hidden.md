# T16. `systemctl reload` and the roll-out hide a refused reload

Status: fixed

**Who found it.** A black-box test, on real processes.


**How it showed.** A pool got `dscp = 46`. Its relays refused that reload and every later one, but each `systemctl reload` succeeded. After a rotation of the secret they had only the old one, and a crane that restarted was cut off. A stream with no `gateway` was hidden in the same way.

**Cause.** The unit ran `hawser check` and then sent SIGHUP. A signal has no answer, and `check` does not know what the service runs with. The guide's `roll_out` ignored errors too.

**Fix.** The service notes how each reload went, and its monitor tells that to an operator. The unit runs `hawser reload $MAINPID`, which sends the signal and waits for the outcome. `roll_out` names the hosts that failed, and fails itself.

**Tests.** `the_units_reload_fails_whenever_the_service_refuses_its_file`, and a last step in `the_operations_guide_does_what_it_says`. Both failed before the fix. They run the unit's commands; systemd itself was not run.

**Cost.** One more command. `systemctl reload` now takes as long as the reload. A process from before an upgrade cannot answer, so it gets the signal, and the command only warns. `hawser fleet` still does not say beforehand which hosts need a restart.

## The attack

By another black-box test, on real processes. The fix held in 60 edits with racing reloads, and with paused, older and unprivileged services.
