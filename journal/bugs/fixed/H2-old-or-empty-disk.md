# H2. A crane with an old or empty disk does not catch up

Status: fixed

**How it ended:** [only a take gives control](../../decisions/only-a-take-gives-control.md). No disk grants control, so the inquiry and the consoles' saved terms are gone. Two hosts with one key cannot be mended: the decision has the proof. Tests: `after_a_boot_with_any_disk_nothing_is_delivered_until_a_take`, `with_any_disk_a_restart_keeps_the_controller_and_a_boot_needs_a_take`. The rest of this page describes the earlier attempts.

**How it showed.** After a restart with an old, missing or zeroed file, the crane obeyed an old console, threw its controller out, or forgot a release.

**The cause.** It believed any file. With none, it believed the first console that asked to resume.

**The fix.** The file is current only if a copy in memory, from the same boot, agrees with it. Otherwise the crane holds an *inquiry*: it obeys nobody until it has heard every listed console, or one takes it.
No timer ends that. It replaces the old rules for a start: the 100 and 300 ms of listening, and the later term that could displace a controller. Once the crane has decided, only a take, a release or a takeover moves it.
A console counts as heard only if it repeats a challenge, since a relay can replay what it said before the start. The consoles that a take did not wait for are saved as *unordered*: if the clock has gone back, their terms look later than they are.

**A2.** After 2 s the crane and the waiting consoles raise `controller_unknown`, with the missing consoles' names and the remedy. It is repeated each minute, and is also the paths' fault in the status.

**A3.** The trial patch let a standby's word displace a controller at any time. Here a console's word counts only during the inquiry.

**The tests.** `consoles/disks.rs`, the swarm with old and empty disks, and `only_a_file_that_is_provably_current_...`, which fails with the old program. The model has four kinds of disk.
It finds three planted bugs: any disk is believed, a replay is believed, and all terms are taken as ordered.
The fuzz target `consoles` now boots its crane too. That showed a fault of the target: its relays marked every reply as the first console's, so no standby had ever been answered. They are now, and its corpus passes.

**The first cases** (`cases.py H2`, and A2a, A2b and A3 of `handover.py`) pass.

**The cost.** After a boot with a console out of reach, the crane needs one `take`. So does a new crane whose standby has not started yet. After any boot it needs one more round trip.
The handshake has a new reply, Wait. An older console cannot answer its challenge, so consoles must be upgraded before their cranes.

**What no fix can mend.** If the disk is replaced and every console that knew of a command has restarted with no disk, nothing shows that command.

## The attack

A separate review found three faults by reading, and mended them. Each has a test that failed before its fix.

- **A term was used twice.** The model had found this, and had then been made to assume it away. It needs no coincidence: while the clock is behind, terms only count up, so the first take after a lost disk repeats one.
  A take then displaced a controller that its console did not know of. A Response to a take now names whom it would displace, and the console checks that. The model plays the case again, and finds it as a planted bug.
- **A console forgot its term at a reload,** so an old disk gave the crane to an old console. It now keeps it.
- **A second process with the same state directory** started, and would have kept the controller that it read at its start. It is now refused, by a lock that no other user can open. So a new `generation` on one machine needs a directory of its own.

**The copy in `/dev/shm`,** by reading. Another user cannot forge, lease or remove it. One who takes its name first, or fills the memory, only makes the crane ask its consoles. A disk that is restored with no boot disagrees with it, which has a test.
A snapshot of the whole machine restores both, so `docs/security.md` now says to boot.

**Left open by the attack,** and taken up [below](#the-consoles-save-their-terms).

- An old disk, when every console that knew better has restarted. The crane then has and hears just what it would if the command had never been given, so it cannot tell. Consoles could save their terms, which helps unless their disks are restored too.
  That was not built: a centre would write thousands of files in each `take --all`, and the present writer has a thread for each file.
- A crane's process that another, with its own disk, has stood in for. It could ask its consoles again when one names a later term. That was not built, since a replay could then stop a crane, and it does not help while only an old console is in reach.

**The changed tests,** read again from the diffs. Three had become weaker, and are as strict as before again: the model's `LaterRefused` covered only the last grant; no run had the old budget of the saving test with a boot;
and `an_old_term_never_beats_...` had lost its second start with no disk. The rest are as strict or stricter. With a disk that is behind, the judge accepts any change to no controller, so `consoles/disks.rs` has to test those cases.

**Fresh seeds.** Of 1,000 for each swarm, seed 5487 with disk faults fails as `MixedEpochs`. By its events that is the checker's fault: all consoles share one list of messages, and a paused one later numbered as lost two that another had delivered. The checker was left as it is.

## The consoles save their terms

By a third review, which also read the attack's fixes.

**An old disk, and consoles that restart.** A console of a list saves its last term, and whether it had control. All its cranes share one file and one thread, and each write takes all changes so far. So no worker waits, and a start writes only if a term has changed.
A command is confirmed when that write is synced, and otherwise fails with `NotSavedAtConsole`. A console may now have a `state_directory`.
The tests are `an_old_disk_undoes_no_command_if_the_consoles_restart_too`, a third swarm whose judge accepts no console's restart as an excuse, `consoles_that_are_killed_after_a_command_...` and `a_command_is_not_confirmed_until_...` on real processes, and one with 4,000 changes in `terms.rs`.

**A crane that another has stood in for.** A later term than its own shows that it is behind. It challenges that console, so that a replay cannot stop it. Then it ends its session, saves that term with no controller, and holds an inquiry.
`a_crane_that_another_process_has_stood_in_for_...` was the expected failure, and is a plain test now. `a_crane_that_hears_of_a_later_term_...` adds a restart in the middle, and `a_later_term_stops_the_crane_only_...` has the replay. Each part of the rule was removed in turn, and a test failed. A first test of the replay, which injected whole datagrams, passed without the challenge, and was replaced. The model does not play this rule.

The first cases pass again, and so do 500 fresh seeds of each of the three swarms. A `take --all` of thousands of cranes on a real disk was not timed.

**The cost.** A command returns after one more synced file, at the console. It reports an error, although it has had its effect, if the console cannot write in its state directory.

**Still open,** each with an expected failure.

- The crane's disk is old, and every console that knew better has restarted with an old disk or none. Nothing shows the command then.
- A crane that is behind hears only a console that is behind too. It has and hears just what a crane does that was only cut off, and that one must keep its controller. It stops as soon as it hears a console that knows better.
  By reading, a later term also shows nothing if its console is *unordered*, or if both processes have given out the same term.

**Seed 5487** was the checker's fault. A trace shows it. Console 1 delivered messages 1351 and 1352 at 7.43 s, and the crane then went to console 0, which was paused with its own copies in its socket. That woke at 8.86 s and gave them the numbers 0 and 1 of its new epoch. The crane rightly reported those as lost. No number or epoch was mixed.
Each console's application sends its own copy of every message, and the checker has one list for all. It now follows each console's reports too. A loss may cover messages that only *another* console's epoch has reported.
A second delivery, a second report of one console's copy, and any such loss with no list of consoles are still `MixedEpochs`: see `only_another_consoles_copy_...` in `checker.rs`. The seed is a test.

**The second reading of the attack,** from the diffs. No fault was found in the check of a Response, the memory across a reload or the lock. The restored `LaterRefused`, model budget and `an_old_term_never_beats_...` are as strict as before, or stricter.
One weakness stays: each saved *generation* has its own file and thread, so a centre writes thousands once if all its cranes raise theirs together. No worker waits for those.

## The attack on the saved terms

By a fourth review. Two faults were shown by tests, which failed first, and are mended.

- **A standby got a crane that it had never taken.** A line of `terms` named its crane only by the id. So a new crane with an old id went to the console that had taken the old one. A line now has the crane's key too.
  One with another key keeps its term but never asks for control, since it may also be this crane before a change of key. The cost is one `take` for a crane with a new key and an empty disk. The test is `a_saved_term_gives_a_standby_no_crane_with_another_key`.
  A *reload* that changes the crane's key still keeps the console's claim, as it did before.
- **A damaged line was believed,** and a wrong digit can make a later term. Each line now has a checksum: `no_damaged_line_is_believed`.

**Still open.** A later term of another crane with the same id stops a running crane, which then counts as released. It happens once, also if that console's disk keeps the term: `a_later_term_of_another_crane_does_not_stop_this_one`.
To ignore such a line would let a crane with a new key and an empty disk undo a take, which is worse.

**By reading only.** A hostile console can stop the crane with a later term as often as it likes, but it may also take it. Processes that share a directory write under a lock and keep each other's lines. A console on a read-only disk starts.
`NotSavedAtConsole` reaches the command, C and Python only as a message, which now says that the command has had its effect. The library's, C's and Python's documents did not say that, and two gave a release two seconds where it may need three.
The Rust tests that give commands to listed consoles have their files in memory. Wrapped terms and a real read-only disk were not tried.

**The second reading** of the checker's rule for losses: it is right, and as strict for all else. It excuses only a loss, with a list of consoles, of messages that another console's epoch has reported and this console's has not.
A loss of a number that the sender never used still fails, and the test now shows that. The two renamed expected failures have the same steps. The twin's test and the judge are stricter, and the swarms' old seeds play the same steps.
The replay test that was removed had passed without its rule; the one in `responder.rs` takes its place.

One more review covered 6ea4882c and its two changed tests, and ran nothing. The tests are as strict as before. `TermFile::recall` takes the greatest number among the lines of other keys, although terms wrap; such a line never asks for control.

## A console that has forgotten

By a fifth review, which read the proofs again. Two of the three open cases could be mended.

**An old disk, and consoles with no disks.** The crane cannot tell whether its disk is old. But it can tell that a console knows no term, and so may have forgotten a command. Such a console no longer counts as heard, unless nobody at all knows of a term.
The crane goes on waiting, `controller_unknown` names that console, and a take ends the wait. `an_old_disk_undoes_no_take_if_consoles_with_no_disks_restart` was the expected failure.

**The cost.** The crane cannot tell a good disk either. So one that boots beside a console with no term needs a `take`: a console that has restarted with no state directory, or one that was added while the crane was off.
In the swarm whose consoles have no disks, 31 of 60 runs now end so. In the swarm with saved terms none does.

**Three tests demanded the unsafe answer,** and were replaced. In each, the crane had and heard just what it does after a take that its disk and a console have forgotten.

| test | now |
| --- | --- |
| `a_command_is_confirmed_only_when_...` | The consoles restart with their terms from before the command, so still only the crane's disk knows of it. The crane must also have decided |
| `no_timer_ends_the_wait_...` | Its consoles save their terms. The steps and assertions are the same |
| the swarm with faulty disks and no saved terms | A run may end in the wait, if the crane's alarm names a console that knows no term. Its seeds, steps and judge are the same |

**A later term of another crane.** A console now names a term from under another key only after a Wait, that is to a crane that asks. A running crane never hears it, and one with an old disk still does. So a crane challenges a single console too, if that stands by with no term.
`a_later_term_of_another_crane_does_not_stop_this_one` was the expected failure. Its console now has that term marked as foreign, as the program marks it. `a_term_from_under_another_key_still_corrects_an_old_disk` guards the other side.

**The model** now has consoles that save their terms, on a disk that finishes at any time or never. A command counts as confirmed when that disk has it. It finds three more planted bugs: a command that is confirmed sooner, a saved term that is ignored,
and a console with no term that counts as heard. A verdict now needs a term at each console, so one planted bug and one new run have a fifth Initiation.
The large run found no breach: its three old bounds have 8, 37 and 13 million states, and four with saved terms and an old or empty disk have 10 to 11 million each. The model still plays neither a foreign term nor a crane that is behind.

The hand-over check holds on this code, with its five seeds. Of 500 fresh seeds for each of the three swarms, one showed [a fault of the checker](../open/O10-other-slow-returns.md), and no other failed.

**No fix is left** for these.

- Every disk that knew of the command is old, or all are empty. Each party then has just what it had before the command, or at its first start. Test: `no_take_is_undone_if_every_disk_is_old`.
- A crane that is behind hears only a console that is behind too. It could ask all its consoles after every silence of its controller. But then any outage of a radio, with one standby switched off, would stop the crane until a take, where 500 ms are promised.
  That would not mend it either: the two processes can run side by side with no silence at all, each with the console that it can reach.

## The attack on the wait for a forgetful console

**Ordinary operation,** on real processes with the default state directories of the consoles:

| case | the crane |
| --- | --- |
| first start; all lose power together; a single console, and both lose power | runs |
| a console is added, or the first standby, by a reload of the crane; a third is added by a restart | runs |
| a console is added while the crane is off | needs a take |
| the first standby is added by a restart of the crane | needs a take |
| the crane and its consoles are upgraded together from 2b92335 | needs a take |

In the last three the crane sees just what it would after a take that its disk and a console have forgotten, so the wait stays. The changelog and the guide now give these steps.
The alarm told the operator to bring into reach a console that was in reach. It now says that a new one needs a take. A fleet's files and the library were only read.

**Second reading.**

- The swarm with no saved terms let a run end in the wait if *any* named console had no term, by an alarm of *any* process. Now the present process must have raised it, and *every* console that it names must have no term. All three swarms pass 400 fresh seeds.
- `a_command_is_confirmed_only_when_...` is stricter: old terms speak against the command, where no terms said nothing. `no_timer_ends_the_wait_...` is as strict.
- `a_later_term_of_another_crane_...` has the input that `ConsoleState::restore` now gives, and allows no stop where it allowed one.
- The planted bug with five Initiations must show the same breach, and the model with no bug is run at that size too.

No further fix was found for what is left of H1 and H2.
