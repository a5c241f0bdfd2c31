# LD4. A console's earlier release undoes its take whose answer was lost

Status: fixed in part

Found by a review of the leads of control (a model).

**How it showed.** A console released its crane, took it again, and was cut off before the answer. The crane obeyed the take. When the path came back, the console repeated its release, and the crane stopped.

**Judgement.** The take's answer is right: "not confirmed in time" is an answer of its own, and says that the take may have acted. The stop is wrong, since no command may undo a later one.

**Cause.** A release has the last term that its console was offered, and so it got the term of the later take. The take's session also went on, with a Release frame, which a crane always obeys.

**Fix.** The console ends that session, and asks with the term from before the take. If the crane names it in a later term, the release has ended. Otherwise the release goes on. The offer for a controller's own take now expires too, so that take cannot act after it has failed.

**Cost.** After such a take, the console drives once its path is back, as any other console does.

**Test.** `a_take_with_no_answer_ends_its_consoles_release_just_if_the_crane_has_obeyed_it`. It failed before the fix.

**Still open.** The console saves only the later term. If it restarts before it hears the crane again, the release still stops the crane. A fix needs both terms in the state file, for which there was no time. The expected failure is `open_bug_a_release_undoes_a_take_with_no_answer_if_the_console_restarts`.

It also stays with a crane of c538f867.
