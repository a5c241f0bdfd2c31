# GD5. Junk at one path stops the others

Status: fixed

Found by the outside test of guards (a model).

**How it showed.** Forged Initials at one port, 2 million a second, cost the crane that they named 95% of its video on all its paths.

**Cause.** They were queued for that connection and charged to it before any check, so it stayed deferred and was paused.

**Fix.** An opening datagram is checked as it is read. One that is refused counts as junk, and is charged to nobody.
With only that, the script still failed in 2 runs of 6. By reading, the flood makes the turns so long that one slice in each is too little. So the deferred connections now get as much of a turn as the junk took. The script then held in 10 runs of 10, at 2 to 5 million a second.

**Test.** `forged_initials_do_not_defer_the_connection_that_they_name`. It covers only the first part. Two tries to show it in the simulator did not fail before the fix, and were dropped.

**What it broke.** With only its changes to `hawser-worker` taken back, two tests in virtual time had their earlier figures again.

- O5's delay is either 5 or 9.5 ms, and a second seed of eight had the higher, which failed. A refused opening, there a repeated cookie reply, no longer had its connection visited. It does again, with no charge, and all eight have 5 ms. Why the higher figure arises is not traced, so that may be a shift of the samples.
- D10 is worse: 0.63 of the messages soon after a stall are on time, against 0.70, and 0.24 on the worst seed. Probably that is because authentic Initials of deferred connections no longer wait in the fair queue. That stays open.
