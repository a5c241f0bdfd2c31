# RC4. A release that a take has ended stops the crane at its next boot

Status: fixed

Found by the third outside test of the core (a model).

**How it showed.** South releases and is switched off, and north takes. After all have booted, north's `take_waiting` does not get the crane. A take mends it. It is new with Z3's fix.

**Cause.** The console judged whether a take had ended its release, and a crane that waits told it no term.

**Fix.** [The crane judges](../../decisions/order-of-commands.md#one-owner-at-each-end), by the term that the release carries. It keeps a term that it has only heard apart from that of its last take, and does not save it. The release of a waiting crane begins a term, which the Wait tells.

**Cost.** It needs an upgraded crane. One of c538f867 obeys any release that is repeated. Where the order is not known, [the release wins](VH1b-other-console-undoes-a-later-release.md).

**Tests.** `a_release_that_another_consoles_take_has_ended_keeps_no_booted_crane_waiting`, and in virtual time `a_release_that_another_consoles_take_has_ended_does_not_stop_the_crane_after_a_boot`. Both failed before the fix.
