# QO5. In an upgrade, a desk's release is confirmed while it drives on the old side

Status: open

Found by the outside test of the operator's tools (a model), on machines with systemd.

**How it shows.** A desk has moved and gone back. `hawser desk release --fleet v4/fleet` says that it has no crane and is not heard, while a crane of 0.3.0 obeys it.

**Cause.** The new hosts answer for their own cranes, and no command asks both releases.

**Left.** The upgrade now says so, and how to stop a desk on either side. That is no fix. Nothing was tried, for lack of time.

**Test.** `tests/open-bugs/upgrade/qo5-a-desks-release-is-confirmed-while-it-drives-on-the-old-side.py`, on request.
