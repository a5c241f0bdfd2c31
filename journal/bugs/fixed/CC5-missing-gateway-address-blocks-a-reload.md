# CC5. A gateway's absent address made each reload of its peer fail

Status: fixed

**Found by** the third outside test of clients (a model).

**How it showed.** The camera's LAN address was absent. A reload that replaced a key was refused, and the old key worked on.

**Cause.** The trial of a reload's sockets bound each gateway more strictly than a start does.

**Fix.** An address that the old file has too may be absent, as a path's may.

**Test.** `a_reload_is_not_refused_for_a_gateway_whose_address_is_absent_as_before`, which failed before.
