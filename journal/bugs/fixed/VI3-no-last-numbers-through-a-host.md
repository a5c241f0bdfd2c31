# VI3. A crane gets no numbers for the last commands of a desk that crashes in a cut

Status: fixed

Found by the outside test of the fixes (a model).

**How it showed.** An end was killed in a cut, and 50 of 150 messages got no number at the far end. Three of its four forms are fixed.

**Fixed: the receiving crane or desk is killed.** The host's first Open in the new session has the old origin, and is renewed at once. The end of that empty epoch made the receiver forget its note just before the Ended frame.
A receiver now keeps up to four ends across empty epochs. `a_receiver_reports_the_last_numbers_once_although_empty_epochs_have_come_between` fails with the fix taken out, and both forms of the script failed before it and hold now.
A test on real processes with no delay on the path passed without the fix, and was dropped.

**Fixed: the sending crane is killed.** The host only logged the numbers. They are now losses at the start of each watcher's next epoch, unless a message of that epoch reaches the host before the Ended frame.
`a_recorder_gets_numbers_for_what_its_crane_has_sent_into_a_cut_before_a_crash` failed before the fix.

**Fixed: the sending desk is killed.** The host remembers which epoch of the crane has carried the desk's, and sends an Ended frame for that with the crane's next epoch. A receiver now takes a later end for an epoch of which it has had one.
`a_crane_gets_numbers_for_what_its_desk_has_sent_into_a_cut_before_a_crash` failed before, and the finder's script holds. It cost nothing.

**Fixed: another desk gets the crane before the first is back.** A stream told of one end at a time, and the crane forgot an end once a later epoch had messages. Now the host follows four epochs, a stream tells four ends, and a receiver keeps eight.
`a_crane_gets_the_last_numbers_of_a_desk_that_returns_after_another_has_driven`.
