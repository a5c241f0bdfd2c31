# TA10. A desk with two hosts lost its port's `interface`

Status: fixed

Found by the outside test of the core (a model).

**How it showed.** A command port at a multicast group was never joined, and a reload to another interface changed nothing.

**Cause.** Two lists said which settings belong to a port, and both lacked `interface`.

**Fix.** One function copies them, and the comparison uses it too.

**Test.** `every_host_of_a_desk_has_its_ports_interface`, run only with the fix. Both forms of the finder's script hold.
