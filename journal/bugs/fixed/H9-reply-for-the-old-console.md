# H9. A two-way reply for the old console reaches the new one

Status: fixed

**How it showed.** Two consoles each numbered their first client 1. After a take the server saw both as one port, and the new console got the reply to the old one's request.

**Cause.** A client's id means something only to the end that chose it, and the forwarding end kept its flows from one epoch to the next.

**Fix.** It closes all of an entry's flows when the requests' epoch ends. Their ports go into quarantine as usual.

**Tests.** `two_way::a_reply_of_an_earlier_epoch_does_not_reach_a_new_client_with_the_same_id`.
The older test `nothing_reaches_a_client_from_a_stranger_or_for_a_client_from_before_a_restart` waited for the clients' end to drop such a reply, which now
never gets there. It asserts that the old flow's socket is closed instead. `the_clients_end_drops_a_reply_with_an_id_from_before_its_restart` keeps the old check, with a
program that sends the old id itself.

**The first case** (`cases.py H9`): the server sees two ports, and the new console gets only its own reply.

**Cost.** After a new epoch the server can reach a client only when that client has sent again.

## The attack

By reading: every end of an epoch at a receiver gives `EpochEnded` before the next `NewEpoch`, so no flow outlives one. Nothing was found, and `cases.py H9` passes.

**The second reading.** `nothing_reaches_a_client_…_restart` still sends the old reply and requires that the client gets nothing of it. The wait for `Lost` has moved, whole, to the new test. Together they are as strict as before.

## Two tests that failed under `strace`

`the_clients_end_drops_a_reply_…` and `each_of_many_clients_…` had failed on an overloaded machine. With five two-way tests together under `strace`, 4 of 120 runs failed with "a reply" after under 2 s, where the test waits for 30.
The two that were traced show the cause: `recvfrom` returned `EINTR`. A tracer makes even an ignored signal interrupt a call that has a time limit, here the `SIGCHLD` of another test's child. The tests' `receive` took that for a time-out, and now calls again. No limit or step has changed.

In one earlier failure of `each_of_many_clients_…` the target rate had fallen to 40 kbit/s, and replies were numbered losses. That did not show again: not in 24 runs under `strace` on one core beside six busy loops,
nor in 82 runs whose processes were stopped at random for up to 30, 100 or 300 ms.
