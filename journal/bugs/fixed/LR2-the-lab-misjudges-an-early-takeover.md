# LR2. On a starved machine the lab reports breaches that are none

Status: fixed

`hawser lab --to-spares` gave `mixed_epochs`, `false_epoch_end` and `missing`. There were two causes, both in the judge.

- **A spare took a crane before the planned kill,** as it should if the centre is starved. To pause that centre for 1.5 s, under three cranes, gave 10,657 breaches of all three kinds. The checker now takes an epoch that no kill explains for a takeover. That is the lapse `needless_handover`, so the run still fails, and has no breach. The former centre's last reports are still checked.
- **The load was over 10 s behind,** because the rings were full. The wait for the last numbers counted from the planned end, so there was none. 30 cranes on a third of a core gave 1,807 `missing`, and none once it counted from the last send.

The lab's applications still do not follow an early takeover, so that crane's commands miss until the planned one.

**Tests.** `an_early_takeover_is_a_lapse_and_excuses_only_its_own_gap`. The second cause has no test, since it needs a minute of a starved core.
