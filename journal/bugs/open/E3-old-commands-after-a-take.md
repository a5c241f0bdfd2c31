# E3. Old commands after a take

Status: open

**Found by** the outside test of clients (a model).

**The case that fails.** A crane's program is held up, with north's commands unread. The service reloads that stream, and south takes the crane. None of north's commands may be handed over after that. --control: there is no reload.

**Cause.** A change of control is a single event, from which each reader draws its own conclusion. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/clients/e3-old-commands-after-a-take.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
