# TC3. A centre in a loop of crashes raises no alert

Status: fixed

**Found by** the outside test of the upgrade (a model).

**How it showed.** A centre was killed every 12 s and started 100 ms later. No alert fired in 160 s.

**Cause.** `HawserNotAnswering` needed scrapes to fall into the gaps.

**Fix.** It also fires when the uptime starts again three times in five minutes, or stays under a minute for four. It cost nothing.

**Test.** The last case of `alerts.test.yml`, which failed before.
