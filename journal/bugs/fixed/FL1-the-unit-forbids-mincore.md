# FL1. Under its unit, a service never gets huge pages

Status: fixed

Found by repeating the tests on crowded cores.

**How it showed.** `a_services_whole_life_needs_nothing_that_its_unit_forbids` failed whenever a service lived for over a second.

**Cause.** The search for [huge pages](../../decisions/huge-pages.md) calls `mincore`, which `@system-service` lacks. Each call was refused, so nothing was moved.

**Fix.** The unit allows it.

**Tests.** That test now waits until a search has ended.
