# G11. Closed connections push out a live one

Status: fixed

**Found by** the outside test of connectors (a model).

**How it showed.** After 17,000 polls that the PLC closed with a reset, an idle connection was reset.

**Cause.** A reset from the crane's side was not seen, so those connections stayed open in the table.

**Fix.** As for G3. Such a reset now closes its connection. Flows of other protocols never push out an open TCP connection.

**Cost.** That of G3.

**Test.** `connections_that_the_cranes_side_has_reset_push_out_none_that_is_idle`.
