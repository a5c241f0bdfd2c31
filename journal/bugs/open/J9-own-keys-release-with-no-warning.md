# J9. Own keys release with no warning

Status: open

**Found by** the outside test of operations (a model).

**The case that fails.** "If an edit leaves a crane released until a `take`, `hawser fleet` warns of that." One edit moves a crane to a new host and gives it its first standby. The hosts have their own keys. With --control they have derived ones.

**Cause.** `hawser fleet` knows its history only from its last output. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/operations/j9-own-keys-release-with-no-warning.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
