# QO2. The upgrade moves the rings' socket

Status: open

Found by the outside test of the operator's tools (a model), on machines with systemd.

**How it shows.** After step 4 a crane's program cannot attach to `main.sock` any more.

**Cause.** The socket is named after the unit, which is now `v4`.

**Left.** The step now says so, which is no fix. A crane runs one release at a time, so it could keep its unit's name. That would mend QO7 too. It was not tried, for lack of time.

**Test.** `tests/open-bugs/upgrade/qo2-the-upgrade-moves-the-rings-socket.py`, on request.
