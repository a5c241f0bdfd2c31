# J3. New host unseats every desk

Status: fixed

Found by the outside test of operations (a model).

**How it showed.** To add a centre's host took every desk's crane away.

**Cause.** That of [B9](B9-a-new-host-takes-every-desks-crane.md).

**Fix.** The same.

**Test.** `a_desk_keeps_its_crane_when_another_host_comes_or_goes_and_loses_it_when_a_port_moves`. It failed before the fix.
