# VI3. A crane gets no numbers for the last commands of a desk that crashes in a cut

Status: open in part

Found by the outside test of the fixes (a model).

**How it showed.** An end was killed in a cut, and 50 of 150 messages got no number at the far end. Three of its four forms are fixed.

**Fixed: the receiving crane or desk is killed.** The host's first Open in the new session has the old origin, and is renewed at once. The end of that empty epoch made the receiver forget its note just before the Ended frame.
A receiver now keeps up to four ends across empty epochs. `a_receiver_reports_the_last_numbers_once_although_empty_epochs_have_come_between` fails with the fix taken out, and both forms of the script failed before it and hold now.
A test on real processes with no delay on the path passed without the fix, and was dropped.

**Fixed: the sending crane is killed.** The host only logged the numbers. They are now losses at the start of each watcher's next epoch, unless a message of that epoch reaches the host before the Ended frame.
`a_recorder_gets_numbers_for_what_its_crane_has_sent_into_a_cut_before_a_crash` failed before the fix.

**Fixed: the sending desk is killed.** The host remembers which epoch of the crane has carried the desk's, and sends an Ended frame for that with the crane's next epoch. A receiver now takes a later end for an epoch of which it has had one.
`a_crane_gets_numbers_for_what_its_desk_has_sent_into_a_cut_before_a_crash` failed before, and the finder's script holds. It cost nothing.

**Left: another desk gets the crane before the first is back.** Only the host's log has the numbers then. A stream tells of one end at a time, and only with an Open, and the crane forgets an end once a later epoch has had messages. That was not tried.

**Test.** `tests/open-bugs/run vi3` now plays that case.
