# VE3. A paused `hawsersrc` hides its losses from the sender's counters and the log (part regression of 58e94aa3)

Status: open

Found by the outside test of the fixes of desks and rings (a model). The cause is from reading, and the fix is only proposed.

`clients`: `ve3-paused-source-hides-its-losses.py`

- **Promise:** P66; rings.md, "The service logs them at their deadline".
- **Shows:** 1,615 messages are not shown. While the pause lasts, the sender's `hawser_sent_outcomes_total` has 0 lost, and the log 589. 3 of 3. All is counted once it plays (the control). At 100 a second `missed` also stayed 0 for the 2.5 s played, linked too. 573af263 tells the sender 589; with `--no-sync` it tells 1,599, where this build tells 0.
- **Cause:** a lent message never runs out: `Client::follow` skips positions below `LentTo`, and `Unread::expire` ignores `lent`. One such message pins `Outcomes::undelivered().held_from`, so nothing after it is tallied.
- **Fix:** let the source lose its loans on a timer once they can no longer leave, also the one that its streaming thread has.

**Test.** [Its script](../../../tests/open-bugs/clients/ve3-paused-source-hides-its-losses.py) is expected to fail.
