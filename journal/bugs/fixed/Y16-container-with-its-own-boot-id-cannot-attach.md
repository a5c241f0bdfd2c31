# Y16. A service with its own boot id refused its programs

Status: fixed

Found by the outside test of field conditions (a model).

**How it showed.** `attach` said that the clocks differ.

**Cause.** The two compared an offset that includes the boot id.

**Fix.** They compare only the offsets of their time namespaces.

**Cost.** None.

**Test.** `a_program_attaches_to_a_service_with_its_own_boot_id`. It failed before the fix.
