# LD4. A console's earlier release undoes its take whose answer was lost

Status: fixed, but for [a limit](../limits/LD4-what-is-left-of-five-fixes.md)

Found by a review of the leads of control (a model).

**How it showed.** A console released its crane, took it again, and was cut off before the answer. The crane obeyed the take. When the path came back, the console repeated its release, and the crane stopped.

**Judgement.** The take's answer is right: "not confirmed in time" is an answer of its own, and says that the take may have acted. The stop is wrong, since no command may undo a later one.

**Cause.** A release has the last term that its console was offered, and so it got the term of the later take. The take's session also went on, with a Release frame, which a crane always obeys.

**Fix.** The console ends that session, and asks with the term from before the take. If the crane names it in a later term, the release has ended. Otherwise the release goes on. The offer for a controller's own take now expires too, so that take cannot act after it has failed.

**Cost.** After such a take, the console drives once its path is back, as any other console does.

**Test.** `a_take_with_no_answer_ends_its_consoles_release_just_if_the_crane_has_obeyed_it`. It failed before the fix.

## A restart, and a crane that is still saving

**Cause.** The console kept its doubt apart from the release, so a restart or a reload lost it. Any control packet ended the doubt too, even one with an Unsaved frame, after which a crane with no list may still obey.

**Fix.** The term from before the take is part of `KeptRelease`, and is saved with it. Only a confirmed take or a reply ends the doubt. A crane counts no release as ended while its take waits for the disk.
Of two saved records of one term, the one with no doubt counts, so a stale one ends no later release.

**Cost.** One more word in the console's line, while the doubt lasts.

**Tests.** `a_console_that_restarts_still_asks_whether_its_take_with_no_answer_has_ended_its_release` replaces the expected failure, and cuts at each moment of the take. It failed before the fix, and so did
`a_take_that_the_crane_saves_after_its_console_was_cut_off_ends_the_release`. `a_take_with_no_answer_ends_no_release_that_follows_it` and `a_crane_that_stands_still_while_it_saves_a_take_leaves_the_console_its_release` guard the other side, and passed before too.
On real processes: `a_saved_release_undoes_no_later_take_whose_answer_was_lost`.

**What stays.** The release goes on, and the crane needs another take, if the crane is of c538f867. So it does if the crane forgets its controller before the console asks: by a boot, or with no list by a restart.
Its disk cannot show whether the take acted or was only saved, and a failed take must not act later.
