# An outside check of desks that follow their crane

A model that wrote none of the code read the rules, and played 46 directed cases once each on 24460d83, with assertions.
Each had two cranes, three desks, one relay and up to two hosts on loopback, with no loss and 100 messages a second from each writer. It recorded the applications' frames and the commands' answers.

**The check is not complete.** The random run under load was written and never played, and no fix was played again. Most of the cases ran beside a full CI.

| promise | played | outcome |
| --- | --- | --- |
| One driver | every case's last half second | held |
| No command after a confirmed release | a paused crane; a standby that does not hear the desk | **broken**: [OF3](../bugs/fixed/OF3-a-desk-drives-after-a-confirmed-release.md) |
| A failed command never acts later, and none undoes a later one | commands and a reload at a host that is cut off; an old release; a failed repeat | **broken**: [OF1](../bugs/fixed/OF1-a-former-host-ends-a-drive.md), [OF2](../bugs/fixed/OF2-a-release-that-is-too-old-acts.md), [OF5](../bugs/fixed/OF5-a-failed-repeat-names-its-operator.md) |
| Control that has ended never returns | a plain take, a crane's release, restarts of crane and desk, a desk that is removed or may only watch, a granting host that is replaced | held |
| No ended grant returns | a former host after the crane's restart | **broken**, though it gave no control: [OF4](../bugs/fixed/OF4-an-old-grant-replaces-a-new-one.md) |
| A drive outlasts a pause or a cut | 35 s of each at desk and crane, a host's pause, a relay's death; a former host that returns after 40 s | held |
| A desk follows within 1.2 s | a host that is paused, cut off or cannot send; a restart, also with no disk | held: 816 to 914 ms, and 201 to 315 ms for a restart. But see below |
| What 0.3.0 stored opens | its state after SIGTERM and SIGKILL; its fleet output | held. A crane's release lasted, and `hawser fleet` changed no file |
| Each lost message has a number; a desk gets only its own crane; no old disk gives control | not played | |

## Leads

- **A host that could send but not hear kept its crane for all of 12 s,** with `takeover_after = "500ms"`. The manual says that it loses it. A standby that stalls leaves such a crane alone, and the machine was busy. It was seen once, and is not traced.
- By reading, the messages that a takeover or a drain cuts off get no number at a desk. The new host does not know the crane's old epoch.

## The changed tests

| test | reading |
| --- | --- |
| `a_change_of_desks_is_no_miss_at_the_crane_or_at_the_desk` | **It is looser.** It allows one real loss at each end, and only the crane's was explained. It still fails if messages that are only named as late count as misses. Whether 0.3.0 cuts off such a command too was not measured. To be as strict, stop the commands just before the change and demand none |
| `orders_judge.py`, `assignment-ends` | **It is looser than the new promise.** Any drain or takeover nearby excuses a plain take too, and a take back by the granting host is not judged |
| the model's judge | it also counts as disturbed the half second after a success that the desk has not answered |
| `judge.py`, `api/assignments.rs`, `accounts/desks.rs`, `ends/forwarding.rs`, two unit tests | they follow the changed promises, and are as strict |
