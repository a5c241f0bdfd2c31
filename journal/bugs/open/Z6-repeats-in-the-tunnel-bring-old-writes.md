# Z6. Repeats in the tunnel bring old writes

Status: open, and fixed for flows that have had an answer

**Found by** a review of the manual, the tests and the journal (a model).

**Fixed.** A change of control ends each flow of any protocol that the crane's side has answered, at both ends and across restarts. See [the decision](../../decisions/writes-without-control.md#flows-of-every-protocol).

**Tests.** `a_udp_flow_that_has_had_answers_ends_with_its_control_unless_its_port_is_listed`, and `a_flow_of_any_protocol_stays_ended_while_it_repeats_and_only_for_its_console`. No real QUIC, SCTP or VPN was run.

**What is left.** UDP has no packet that shows a flow's start, so a flow that neither end knows looks like a new one. An outage with no change of control ends no flow, on purpose.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A flow that is not TCP was never answered at its own ports, or both ends have booted, or it has been silent for 150 s | Its repeat of an old write passes | Send commands on a stream, or date them |
