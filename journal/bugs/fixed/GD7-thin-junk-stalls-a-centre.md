# GD7. Thin junk at one port costs a centre's cranes their commands

Status: fixed

Found by the outside test of guards (a model).

**How it showed.** A centre got 20,000 Initials of another version a second, from port 0 of ever new addresses. A crane with a clean second path lost 9 to 22% of its commands.

**Cause.** The kernel refused each answer. `Refusals` kept each address for 10 s, and scanned its whole table for each new one.

**Fix.** Both its tables hold at most 16,384 addresses. They are scanned only when full, and that frees at least half. Beyond that number, `Detours` forgets the flows that need no detour.

**Not done.** The limit on those answers is still for each connection. Each costs one send.

**Cost.** Under such junk, a true send error may be forgotten until that path's next send.

**Test.** `errors_for_ever_new_addresses_take_bounded_room_and_the_last_is_known`. The change to `Detours` is from reading, and has no test of its own.
