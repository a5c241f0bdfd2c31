# TB6. Feedback and requests for keyframes come from the wrong address

Status: fixed

**Found by** the fourth outside test of clients and connectors (a model).

**How it showed.** A connected socket called the second address of a gateway at `0.0.0.0`, and got no target rate and no request.

**Cause.** Only two-way entries answered from the address that was called.

**Fix.** All three use one `Caller`.

**Cost.** One more control message for each read of a gateway at all addresses.

**Test.** `a_player_that_replaces_another_has_the_camera_asked_from_the_address_that_it_calls`, which failed before the fixes of TB3, TB4 and TB6. Only the finder's script checks the target rate.
