# RS8. Boot waits for a dead link under ifupdown

Status: open

**Found by** the outside test of backups and restores (a model).

**The case that fails.** A service "waits for no link and no peer" (operations.md), also with ifupdown, which Debian 12 installs by default. The machine's /etc/network/interfaces has a link with DHCP, and that link is dead at the boot. The crane's service, which does not use it, must start within 10 s. With --control that link has a fixed address. It needs $PROJECT, and Debian's ifupdown and isc-dhcp-client: in the folder $DEBS, or else from `apt-get download`. They are installed only in the throwaway machine.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/restore/rs8-boot-waits-for-a-dead-link-under-ifupdown.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
