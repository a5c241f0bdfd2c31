# Y12. Reload takes a useless certificate

Status: open

**Found by** the outside test of field conditions (a model).

**The case that fails.** The host's renewed certificate has its name only in the CN, so no client accepts it. `check` or the reload must say so. In the control it has a `subjectAltName`.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/field/y12-reload-takes-a-useless-certificate.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
