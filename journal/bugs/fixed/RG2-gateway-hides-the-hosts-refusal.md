# RG2. A gateway hid its own host's refusal

Status: fixed

Found by the outside test of regressions (a model).

**How it showed.** With a firewall rule before the application, each message was a numbered loss, and no line named the cause.

**Cause.** The error of a gateway's send was dropped.

**Fix.** It raises `gateway_unreachable`, and the line says where to look.

**Cost.** None.

**Test.** `a_send_that_its_own_host_refuses_raises_an_alarm`, with three kinds of route. It was not run before the fix.
