# Y11. Interface by its other name

Status: fixed

**Found by** the outside test of field conditions (a model).

**How it showed.** A path whose `interface` was an alternative name missed its messages.

**Cause.** The kernel names a socket's interface by its first name. So the interface counted as replaced, and the socket was opened again many times a second. The diagnosis did not find the interface either.

**Fix.** Where names differ, both compare indices.

**Cost.** Two more system calls at each look, for such a path.

**Test.** `a_path_may_name_its_interface_by_an_alternative_name`.
