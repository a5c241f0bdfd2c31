# VB10. An old unconfirmed release undoes a later take

Status: open

**Found by** the outside test of the fixes of fleets and state (a model).

**The case that fails.** A console releases a crane that is off, and later takes it. It then boots from a backup from between the two, or the take was made by 0.3 and it is upgraded again. It releases the working crane, which needs another take. c538f867 passes, since its console keeps no release (Z3).

**Cause.** `ConsoleState::restore` repeats an unconfirmed release whatever the crane's term.

**Why there is no safe fix with what the ends know today.** The console has an unconfirmed release in one term, and hears that it has the crane in a later one. It sees the same in histories whose last command is the release:

- The crane has no list, boots, and starts by itself in a new term. The link fails before the console hears that term, and the operator then releases it.
- 0.3 runs with no take. It does not read the release, so the crane starts by itself. A take by the console that has the crane would change no term.

Any rule that drops the release in the failing case drops it in these, and a released crane moves. These options were weighed by reading, and none was built:

| option | why not |
| --- | --- |
| drop it if the crane's term is later, as for a confirmed release | the two histories above |
| save its wall time, and compare that with the term or with the age of the crane's last command | a clock that is wrong after a boot would drop a release that must hold |
| name each release, and have the crane save and report the last one that it has obeyed | it needs a new field on the wire and in the state file. It would mend the backup's case if the release had arrived, but not the downgrade's |

The last is the one left to try.

**Test.** [Its script](../../../tests/open-bugs/restore/vb10-old-unconfirmed-release-undoes-a-take.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
