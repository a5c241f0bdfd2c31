# J10. Rtcp ports pass with no warning

Status: fixed

Found by the outside test of operations (a model).

**How it showed.** A port for RTCP passed to another crane with no warning.

**Cause.** Only `gateway` and `listen` were compared.

**Fix.** The port after that of RTP, and `rtcp_gateway`, are compared too.

**Test.** `a_port_for_rtcp_goes_to_no_other_crane_in_silence`.
