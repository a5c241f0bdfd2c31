# OB8. An address that was cut only outwards was kept

Status: fixed

**Found by** the outside test of the operator's tools (a model).

**How it showed.** IPv4 failed towards the centre only. Nothing came in 45 s, beside a sound IPv6 address.

**Cause.** Only silence started a trial, and each of the peer's packets ended one.

**Fix.** A flow that works only one way starts a trial too, and the trial's answer then wins. With two addresses of one family the copies come in the old trunk. So a server answers from the new address once nothing has reached the old for 500 ms.

**What failed.** The server first did so only for copies from the trunk's own port. But a NAT, or the client's own try of a new port, gives them another. So each try worked by chance: the test's two moves took 6 to over 30 s. A longer trial changed nothing. They now take under 4 s, in 48 of 48 runs.

**Cost.** Such a flow sends each datagram twice.

**Test.** `an_address_that_is_cut_only_outwards_is_left`, in `program/modems.rs`, which failed before only in some runs. `a_server_answers_from_the_only_address_that_is_reached_whatever_port_a_nat_gives` has the rule itself.
