# GD5. Junk at one path stops the others

Status: open

Found by the outside test of guards (a model).

**How it showed.** Forged Initials at one port, 2 million a second, cost the crane that they named 95% of its video on all its paths.

**Cause.** They were queued for that connection and charged to it before any check, so it stayed deferred and was paused.

**An attempt, taken back** (88d0637f). An opening datagram is checked as it is read. One that is refused counts as junk, and is charged to nobody.
With only that, the script still failed in 2 runs of 6. By reading, the flood makes the turns so long that one slice in each is too little. So the deferred connections now get as much of a turn as the junk took. The script then held in 10 runs of 10, at 2 to 5 million a second.

**What it broke.** D10's share soon after a stall fell from 0.70 to 0.63, and to 0.24 on one seed. Probably that is because authentic Initials of deferred connections no longer waited in the fair queue.
O5's delay broke its ceiling on a second seed. To visit the connection after a refused opening mended that, but a live crane beside dead ones then lost 3 messages, where it must lose none.
The next attempt should authenticate an opening as it is read, and then queue it as today.

**Test.** [Its script](../../../tests/open-bugs/guards/gd5-junk-at-one-path-stops-the-others.py) is expected to fail.
