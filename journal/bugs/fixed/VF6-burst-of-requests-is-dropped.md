# VF6. A burst of one program's requests got no answer

Status: fixed

**Found by** the outside test of the fixes of control and the tunnel (a model).

**How it showed.** With 400 threads, 663 to 803 of 1,200 requests were dropped. The fix of Z24 had caused it.

**Cause.** They waited for their turns, and so filled the table and evicted each other.

**Fix.** An address that has shown a listed client's certificate takes no turns. A first burst of over 256 from a new address can still lose some.

**Test.** `only_a_client_that_has_not_proved_itself_waits_between_its_handshakes`. The finder's script showed the fault first.
