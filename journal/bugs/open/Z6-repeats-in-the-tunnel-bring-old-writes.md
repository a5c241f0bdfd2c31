# Z6. Repeats in the tunnel bring old writes

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**Fix.** Not tried yet.

**Test.** None yet.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| QUIC, SCTP or a VPN runs in the tunnel, or TCP meets an outage with no change of control | A repeat has a new deadline, so an old write can arrive | Send commands on a stream, or date them |
