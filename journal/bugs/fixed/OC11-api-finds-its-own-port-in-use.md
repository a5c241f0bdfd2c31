# OC11. A new address for the API found its own port in use

Status: fixed

Found by the third outside test of the operator's tools (a model).

**How it showed.** A reload from `0.0.0.0:9743` to one address was refused, with "stop the program that has it".

**Cause.** The old socket stays open until the reload has succeeded.

**Fix.** Both sockets have `SO_REUSEPORT` while the new one is bound, and only then.

**Cost.** None.

**Test.** `the_api_moves_among_the_addresses_of_its_port_and_shares_that_with_nobody`. It failed before the fix. The finder's script holds now.
