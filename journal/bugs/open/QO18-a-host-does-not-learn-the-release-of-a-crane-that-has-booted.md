# QO18. A host does not learn the release of a crane that has booted

Status: open

Found by the outside test of the operator's tools (a model), on machines with systemd. The cause is from reading.

**How it shows.** A crane is released, and boots. Its host, which has `take_waiting`, comes back with an empty disk and rightly does not take it. The crane then boots with an empty disk, and the host takes it by itself.

**Cause.** After its boot, a released crane sends the Wait of any crane that waits for a take. `ConsoleState::follow` adopts a release only from `CraneControl::Released`, so the crane's disk stays the only copy.

**To try.** Let that Wait say that the crane has a release, and let the console keep it. That changes the handshake and its model, and was not tried, for lack of time.

**Test.** `tests/open-bugs/upgrade/qo18-a-restored-host-does-not-learn-a-booted-cranes-release.py`, on request.
