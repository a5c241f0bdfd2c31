# The model of control is judged by one order of commands

**The problem.** The model checker passed while outside tests found false answers. Its judge read the parties' grants, and had the code's exceptions: it excused commands that overlapped, failed or came with `if_free`. It never asked whether a refusal had changed anything. Takes were faults with no date, and CI searched one command.

**The judge now** sees the answers, whom each crane would obey, and at rest what each desk gets. `port.rs` says what commands mean one at a time, and shares no code with the parties. The story must fit one order of them.

| how to find that order | verdict |
| --- | --- |
| try all orders when the story has ended | Not built. Two stories with one state would differ, so the search could merge none |
| carry every order that still fits, as part of the state | Chosen. With four open commands at most, a random story takes about a millisecond |

## What it allows

These are all its exceptions, from `reading.rs`, `judge.rs` and `sight.rs`.

- **An unknown command may do a part:** pause or end what it would have ended, and begin no drive. A repeat has no such part.
- **A failed assignment may leave its desk watching the new crane,** or with none. So the judge cannot find JM3.
- **A failed release counts as unknown,** since it is kept. A crane's may end the drive even at a host that has lost the crane.
- **A release with `"connected": false`** says nothing of another host's crane.
- **A date that is too early counts against its command,** if either command is a take or the older is a stop.
- A crane's restart, and its removal from a file, may cost its desks their crane. That a removal *must* end a drive is judged only by the stories in `edits.rs`.
- A host's reload may cost a desk the crane that it has through that host. A desk's reload during an assignment may leave it a watcher's place.
- After any fault, take or crane's release, a gap in a drive through a host is not judged until the story rests.
- A drive that a command has ended may go on until that command's answer. What a desk has written for its former crane may arrive after the answer to its next assignment, though not after a release's.

A judge of this kind accepts a host that refuses everything. So a story of 2,000 commands in turn demands that each is done, and `lies.rs` gives the judge eleven lies.

## The checks of grants

The judge sees pairs of a desk and a crane, so to it an old grant looks like a new one. `grants.rs` therefore demands after each step that no ended grant returns to a crane or a desk, none commits twice, a host joins only the driver that it knows, and a crane obeys only the one in its record.
The first judge had these checks and this one lacked them. Put back, the third found [JM5](../bugs/fixed/JM5-a-host-passes-on-the-commands-of-a-desk-that-only-watches.md).

## What it found

**In the rules of bffc3c7e,** 106 of 3,000 random stories failed. That run did not yet allow the parts, and 84 of them had a wrong state at rest. Most of the fourteen that were read were such parts.

| story | bug |
| --- | --- |
| a crane's release is held up, a desk gets control, and the release ends that | XD5 |
| a direct desk drives, and its crane moves before the desk has heard the confirmation | the rest of XD4 |
| an assignment fails at a host that has just lost the crane, and the desk has lost its former one | XD2's kin |
| a client that may change only watchers ends a drive | [JM2](../bugs/fixed/JM2-watch-right-ends-a-drive-at-a-new-host.md) |

The finds that had been mended one by one were not put back to see them fail. Their stories are kept, and now pass this judge.

**In [the new rules](compare-and-set.md#wrong-guesses)** it found five more, one of them [old](../bugs/fixed/JM1-refused-release-of-a-crane-stops-its-driver.md).

**Planted faults.** It caught ten of eleven, each a check that was left out: of a desk's revision, a late question, a grant's age, a right, and so on. Four of those were caught only by their own story, and not by 10,000 random ones.
It missed a desk that lets a second reservation replace the first. That makes an assignment unknown which would have been done, and this judge allows that.

## What CI searches

| commands | faults | stalls | states |
| --- | --- | --- | --- |
| 0 | 2 | 1 | 1.7 million |
| 1 | 1 | 1 | 8.6 million |
| 1, with two desks | 1 | 0 | 1.2 million |
| 2 | 0 | 0 | 2.0 million |

Any three commands are also given at once, and arrive in each order at three distances. 20,000 random stories add rights, false dates, retries, edits and cuts. All that takes a minute on five cores.

**Not in the model:** streams, the API's listener, and the handshake of a take, of which it has only the order. `hawser-proto` has its own model of that.
