# QO19. The upgrade's way back undoes a take

Status: open

Found by the outside test of the operator's tools (a model), on machines with systemd.

**How it shows.** A crane with no list of consoles is released under 0.3.0, moved, taken, and moved back. It then obeys nobody until another take.

**Cause,** not traced. The old side's records of that release are named by `main.toml`, so the take never reaches them.

**Left.** 0.3.0 cannot be mended, and this errs towards a stop. The way back now says to take such a crane again.

**Test.** `tests/open-bugs/upgrade/qo19-the-way-back-undoes-a-take.py`, on request.
