# G3. Waiting tcp connection is reset

Status: open

**Found by** the outside test of connectors (a model).

**The case that fails.** A device on the crane connects to a server at the centre through the tunnel, and waits for its first command. Control never changes, and nothing restarts. The centre also polls a PLC now and then. After 125 s the command must still arrive. With --control the server has greeted the device once, at the start. It takes over two minutes.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/connectors/g3-waiting-tcp-connection-is-reset.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
