# ZL10. A crash leaves one client's two-way replies with no number

Status: open

Found by the outside test of the gateways' fixes (a model). XC2's fix does not cover it.

**How it shows.** Two clients on two machines get replies, and one stops answering ARP. The centre is killed. 30 replies never came, and 29 are in no count. They lie only inside the span of a `late_earlier` line.

**Cause.** `sort_out` takes an ordered stream's gaps as reported. But a two-way outlet has a lane for each host, so later numbers leave first.

**Left.** Nothing was tried, for lack of time. `HAS_HAD_GAPS` could be set for two-way streams.

[Its script](../../../tests/open-bugs/clients/zl10-a-crash-leaves-one-clients-replies-with-no-number.py) is expected to fail.
