# A9. Relay upgrade on a narrow hop

Status: open

**Found by** the outside test of the core (a model).

**The case that fails.** The two relays of a pool are upgraded in turn, as the manual says. The crane's only hop has an MTU of 1,280 all along. No message may miss its deadline. In the control, the hop passes 1,500 bytes.

**Cause.** The choice of a console, relay or address rests on evidence about something else. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/core/a9-relay-upgrade-on-a-narrow-hop.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
