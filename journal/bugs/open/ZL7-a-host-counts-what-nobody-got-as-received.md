# ZL7. Through a host, what nobody got counts as `received`

Status: open

Found by the outside test of the gateways' fixes (a model).

**How it shows.** A desk drives through its host, and the way on to the crane is cut. The crane gets no command, and the desk counts 286 as `received`. A direct drive gives `passed_on`.

**Cause.** `HostAdapter` sends no Unseen frame.

**Left.** Nothing was tried, for lack of time. The host could set `is_unseen`.

[Its script](../../../tests/open-bugs/drives/zl7-a-host-counts-what-nobody-got-as-received.py) is expected to fail.
