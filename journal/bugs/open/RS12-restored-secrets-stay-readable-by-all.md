# RS12. Restored secrets stay readable by all

Status: open

**Found by** the outside test of backups and restores (a model).

**The case that fails.** Each host's file is "readable by its owner only" (configuration.md), so a run must mend looser modes, or warn of them. The output is kept in git, which keeps no modes, and is cloned. With --control it is copied by `cp -a`.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/restore/rs12-restored-secrets-stay-readable-by-all.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
