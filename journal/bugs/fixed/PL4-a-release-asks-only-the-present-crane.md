# PL4. A release asks only the desk's present crane

Status: fixed

Found by reading, and then played by an outside check (a model) on both routes.

**How it showed.** A desk wrote to a crane that was held up, and then restarted, lost control or got another crane. Another host that heard the desk confirmed its release. Commands with a deadline of 5 s reached the first crane up to 1.4 s later.

**Cause.** A desk remembered only the last drive that it had left, and only until its next assignment or restart.

**Fix.** It keeps each grant under which it has written, until that crane's word comes or its longest deadline and an eighth have passed. An earlier process counts as one such grant, which no word ends.
The desk obeys a release at once, but acknowledges it only when none is left. The notes are as before.

**Cost.** A release waits until a desk has run for that time. With a deadline of seconds it is `unconfirmed` meanwhile, even at a first start.

| rejected | why |
| --- | --- |
| the host waits out the deadline after each change | a release would fail for seconds although the former crane has answered |
| a note in memory or on disk says that the last process did not drive | a first start looks like an empty disk, so it is unsafe or gains little |
| each host vouches for its cranes | a standby cannot, and it needs a new note |

**What remains.** The wait is as good as the deadline. A former crane that is stopped in the very hand-over, or by a hidden pause, can deliver after it, and then names the command as late. A desk does not know a longer deadline that an earlier process had. A host that does not hear the desk knows only its own cranes, and says `"connected": false`.

**Tests.** The model's judge has the rule, and its random stories broke it before the fix. `a_release_waits_for_a_former_crane_until_its_word_or_the_deadline` plays the changes and the restart, and `no_command_of_a_desks_earlier_process_follows_its_release` the real programs. The judges of the desks' cases now allow only a late command that is named so.
