# Commands by compare-and-set

## The problem

Three rounds had mended [the order of commands](order-of-commands.md) case by case, and each outside test found more: old commands that won, refusals that had acted, and confirmations on no word.
The causes were two. Dates were compared with 100 ms to spare, by each party on its own copy. And a host displaced and revoked first, and heard the verdict afterwards. The model passed, since its judge had the same exceptions.

## The design

A command is done, refused with no effect, or unknown. `listed_at` is its one precondition, and means "no other command since this instant of this host's clock".

- **A host orders its own commands,** exactly, since they share its clock.
- **For all others the owner has a revision,** and tells its age. The time of hearing less that age is a bound that each delay only makes later. A host names a revision only if that bound is before the command's date, and the owner acts only in that revision. No desk or crane compares a date.
- **A desk's revision** counts the other hosts' commands. **A crane's** is its session, since it has one host and that has one question at a time. For another console's take it is the challenge, which each grant of control now renews.
- **The desk reserves, the crane commits, and the desk switches.** Up to the question an assignment can only be refused. The crane commits within 1.5 s by its own clock, and the desk switches within 2 s by its own.
- **A desk believes an end only on the crane's word.** A release goes to the desk, by the same comparison however late it comes. The crane's host also ends the grant at once, if the release follows all that crane's commands.

Gone are `date.rs` with its tolerance and its order of listeners, the late release, the desk's rules for which host to believe, the merging of commands, and the switchboard's retries and sleeps.
The rules did not get shorter: `hawser-control` has 3,590 lines outside its model, against 3,090. The daemon's part lost about 100.

## The choices

Only the chosen options were built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| the API's precondition | `listed_at`, which the host turns into revisions | the revisions themselves. A standby learns of a take up to 250 ms late, so a fresh list has stale ones, and `take --all` would carry one for each crane. All dated clients would break too |
| who compares | the host, and the owner only checks equality | the desk, by its clock bound. It needs no further question, but a release that is kept for hours would drift |
| two commands that race | the first to arrive wins. But a release, or a repeat that changes nothing, need only have the later date | pure compare-and-set. An older assignment that came first would refuse a stop, and a double click would fail |
| a reservation whose commit is not heard | it expires | it waits for any host to bring the crane's word. That is atomic, but an operator could be moved to another crane an hour later |
| the desk's word on its switch is lost | a new answer, `unavailable` | 200, which was false if the note was lost too. Or `unconfirmed`, which promises that it gives no control |
| when the new driver's epochs open | with the question, so the last driver pauses but keeps its grant | after the commit, which adds the crane's round trip to the gap: about 45 ms in a cut, over the bar of 100 |
| two assignments of one desk | they take turns | the later voids the earlier. If it is then refused, it has had an effect |
| a direct desk calls its crane | after the crane has entered the offer | at once, as before. A watcher then lost its picture for a crane that never answered |
| a drive whose crane has left a host's file | the host keeps its last file's cranes in memory | a limit of time at the crane, which would also end a drive in a long cut |

## What cannot be had

- **An unknown assignment may act at the crane alone.** The last driver then watches, and the new desk has not switched. No two machines can change together over a path that may be cut.
- **A host that does not hear a desk** confirms its release for the cranes that it knows of, and says `"connected": false`. The desk may have got another host's crane since. Otherwise a dead desk could never be released.
- **A crane's release stops its driver at once,** even at a host that has just lost the crane. Its answer is then `unconfirmed`, and no refusal.
- **Two hosts cannot order commands that are closer than the desk's delays to both.** A release then wins, and an assignment is [refused](../bugs/open/KD2-an-assignment-just-after-another-hosts-is-too-old.md).
- **A take still guesses how long the crane's reply was under way:** half the round trip, and at most 50 ms. With no guess, about every second take that follows another console's answer at once would fail. So a take can undo another host's command that was given less than that after it, if the way there was much slower than the way back.

## Wrong guesses

The strict judge found each of these in the new rules, at rates from 1 in 4,000 to 1 in 300,000 random stories.

| we had thought | but |
| --- | --- |
| a release that a crane refuses has had no effect | its host had stopped the driver already |
| a direct desk may take its confirmation whenever that comes | the crane's next host had freed the crane by then, so the drive began and stopped |
| a repeat's last step can be that of any assignment | it entered a grant again that the desk had just dropped |
| the word of a desk's last crane can stand in for the desk's | a former crane could still deliver its commands, so the desk now tells for how long |
| a console knows of all that could make its release old | the crane had been taken and had come back by a takeover |

An outside test then found what the judge cannot see, since it allows every refusal and has no steady delays. They are KD1 to KD10 in [the bugs](../bugs/fixed).

| we had thought | but |
| --- | --- |
| a refusal is always the safe answer to doubt | not for a stop |
| the window in which an assignment crosses a take's handshake is too small to matter | a client that repeats ten times a second closes it |
| to lose the saved list of cranes is the only way in which it can be wrong | it can be stale, or another host's |

## Costs

| an assignment | round trips before | now |
| --- | --- | --- |
| through a host | one to the crane, then those of the desk's streams and one to confirm | one to the desk comes first, and none is needed to confirm |
| direct | the desk's handshake beside the offer, the crane's word, and one to confirm | one to the desk and one to the crane come first |
| a repeat | one to the crane, one to the desk | one more to the desk |

These are from the build with assertions, on five cores of a machine that was heavily loaded, so only large differences count. "Before" is bffc3c7e. The gaps are from two runs of `tests/failures/gaps.py` with one crane, in ms.

| | before | now |
| --- | --- | --- |
| a change of desks through a host: the command; the crane's gap | 61, 105; 31, 57 | 62, 64; 31, 42 |
| the same with the fibre cut | 119, 101; 89, 81 | 105, 119; 74, 84 |
| a change of direct desks | 102, 103; 29, 32 | 128, 130; 33, 30 |
| the same with the fibre cut | 193, 197; 71, 71 | 235, 243; 70, 71 |
| a takeover, for a driver through the host | 929, 871 | 899, 935 |
| a takeover, for a direct driver | 11, 23 | 16, 18 |
| `take --all` of 1,333 cranes, by `scripts/time-api`, in s | 5.2, 6.1, 5.9 | 8.6, 5.4, 5.6 |

So a direct assignment takes about 27 ms more, or 44 in a cut, and no gap has grown. It was over that script's bars of 80 and 180 ms already. With 40 cranes the rig could not be played under that load, before or after.

A refusal for another host's command takes two more round trips.
An assignment waits while its desk is reserved, which after a host's death is up to 2 s. The Question, the Answer, the Busy and the notes have changed, under version 1 of control, which no release has. Nothing stored has changed.
