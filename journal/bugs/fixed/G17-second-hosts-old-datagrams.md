# G17. On an Ethernet tunnel, a second host's old datagrams reach the PLC after a take

Status: fixed

Found by the outside test of connectors (a model).

**How it showed.** Two panels sent UDP commands while the crane was released, and their hosts kept those while they asked for the PLC's MAC address. After the take the PLC got 22, up to 2.1 s old.

**Cause.** The guard remembered open questions by the wanted address. The answer to the first panel ended the question for both.

**Fix.** `tunnel/neighbours.rs` distrusts the 50 ms after every answer, for 5 s after a change of control or a start, whether it has seen the question or not. The first answer to a question of that time or earlier starts another 5 s.
A flow that has passed since the change has no queue, so it is spared. So are TCP, which has its own rule, and frames that wait for no address.

**Options that were rejected, by reasoning.** A table by host and address: it misses a question that came before a restart, or that the device dropped. To drop everything after each answer: every broadcast of the PLC would cost live commands.

**Cost.** In that time, a host that has to ask loses its datagrams of the first 50 ms, also after a plain start of the console. They are counted as `refused`.

**What stays open.** A host whose queue needs more than 50 ms from the answer to the console.

**Tests.** `the_datagrams_that_several_hosts_have_kept_for_one_mac_address_are_dropped`, and those of `neighbours.rs`.
