# A9. Upgrading a relay lost messages on a narrow hop

Status: fixed

Found by the outside test of the core (a model).

**How it showed.** Four restarts of drained relays missed 47 messages on a hop with an MTU of 1,280.

**Cause.** The initiator returned to a restarted relay whose new trunk still trusted the configured MTU.

**Fix.** A relay tells a migrating end that it is carrying only once the first probes of its new trunks are answered, or after 1 s. The script then missed none, in two runs.

**Cost.** A migration to a new trunk waits for that. A hop that is too slow for an early probe is not covered.

**Test.** Only the script was seen to fail before the fix. `an_upgrade_of_the_relays_costs_no_miss_on_a_narrow_hop` plays the case in the simulator, but passes without the fix too.
