# E16. Forked worker locks the crane out

Status: open

**Found by** the outside test of clients (a model).

**The case that fails.** A crane's Python program has a `multiprocessing` worker, which never uses Hawser. The program is killed, and started again. --control: it has no worker.

**Cause.** A crane's identity and saved control are spread over several records with different rules. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/clients/e16-forked-worker-locks-the-crane-out.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
