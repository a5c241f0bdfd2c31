# XF10. A list of reserved ports was cut at 32 characters

Status: fixed

Found by the outside test of the field (a model).

**How it showed.** With `ip_local_reserved_ports = 9100,10250,30000-32767,61000-61999`, none of 20 two-way clients got an answer. With other lists, gateways took reserved ports.

**Cause.** The first read was of 32 bytes, and that file gives nothing to a second. So `61000-619` was taken for a range.

**Fix.** The file is read in one call, and again with more room if that was filled. The other settings that Hawser reads are single values.

**Cost.** None.

**Test.** `a_gateway_sends_from_no_port_of_a_long_list_of_reserved_ones`.
