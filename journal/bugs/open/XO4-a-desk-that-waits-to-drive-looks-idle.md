# XO4. While its only host is stopped, a desk that holds control looks idle and sound

Status: open

Found by the outside test of the operator's tools (a model).

**How it shows.** The crane's only host gets SIGTERM. `hawser desk list` says that its driver has no crane, the desk has no trouble, and its last frame about the link is `link_up`. At the host's start the desk drives again.

**Cause,** by reading. A host lists a waiting desk only for a crane of its own file. A desk with no route calls every host unused, and passes `link_down` only to a port that has an epoch.

**Tried.** Nothing yet. List each unserved claim as `waiting`, keep the last host in use while the desk waits, and send `link_down` when the route is lost.

[Its script](../../../tests/open-bugs/operations/xo4-a-desk-that-waits-to-drive-is-listed-with-no-crane.py) is expected to fail.
