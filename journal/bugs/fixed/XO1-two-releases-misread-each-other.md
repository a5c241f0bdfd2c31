# XO1. A port with desks cannot be upgraded one machine at a time, and nothing says why

Status: fixed

Found by the outside test of the operator's tools (a model), on real processes.

**How it showed.** In five mixes of 0.3.0 and its successor, no desk could drive, and no process logged `wrong_version`.

**Cause.** The meaning of control had changed under one version of the protocol. And a note that could not be read was dropped with no word.

**Fix.** The protocol is version 5, so those releases are refused by name at the first hop. Control also has a version of its own in each Initiation, which relays never see. Ends that differ in it refuse each other with `wrong_version`, before any request counts.
A crane whose version of control has changed gives no standby its controller's place. A note that cannot be read counts as undelivered, and raises the alarm `wrong_version` once in an epoch.

**Cost.** A crane, its hosts and its desks are upgraded together. The version has four bits of the intent's byte, so no packet is longer.

**Tests.** `no_request_of_another_version_has_an_effect_and_both_ends_name_the_cause` and `a_note_that_cannot_be_read_is_counted_and_named_once_in_an_epoch`. No program has another version of control yet, so real processes were mixed only across the versions of the protocol.
