# The first fixes of 0.4.0, and their replaced tests

Checked by a model that had written none of them.

## On the real programs

| what | result |
| --- | --- |
| The README's video, for 32 s with 10 s of a cut fibre, decoded by ffmpeg | Frames 31 to 960 were bit for bit the sender's. The first 30 went to the player's probing. |
| FD1: four spellings of a list's issuer, each with five digests | In 14 the client was refused. In six the digest was SHA-1 or SHA-3 and the spelling differed, and `check` and the reload refused the list. None was silent. A start with such a list, which only warns, was not played. |
| WD2: a release, and then a dated take, in pauses of 0.4 and 1.3 s | The take held in all three. After a pause of 3.5 s it was refused as `too_old`, and the release held. |
| WD2: a take, and then a release | The release held in all three, also when they were 50 ms apart. |
| WD2: a client connects in the pause, and writes its release a second after the take's answer | **The release is refused with 409, although it is the last command.** It is dated by its connection. The answer is true, and the client can ask again. |

## The replaced tests

Read, and not run.

| test | verdict |
| --- | --- |
| `splice.rs`, with a gap of one at each change | As strict. Each number is still exact, and a new test keeps the gap open. |
| `a_new_epoch_begins_with_the_true_state_of_its_link` | As strict: exactly one report in each epoch. |
| `play_epoch` of `accounts/desks.rs` | Stricter: a host's reload no longer excuses any count. |
| The helpers of shedding and guessing in `hawser-worker` | Stricter. The assertions are the same, and the datagrams are real. |
| `a_message_that_a_crowded_socket_may_have_dropped_is_not_confirmed` | The same counts, but only after the epoch's end. It no longer shows that the loss is told soon. |
| The scripts of UA3, UA6, LD8, WB2 and VI3 | Each has a test of its case in `api/endings.rs`. Only their names and outlines were compared. |
| `every_open_bug_is_a_known_issue_of_the_readme` | Deleted with no replacement. Nothing now checks that `docs/limits.md` names each open bug. |
