# LR1. Two labs that start in the same second share their cranes' keys

Status: fixed

Found by CI: in `hosts_with_every_role_hand_cranes_over…`, stream 0 never came up, and `controller_unknown` was raised three times.

**Cause.** A lab across hosts made its keys from the scenario's seed and from `--start`. Another test had the same seed and the same second, and its crane 0 had left a trace in `/dev/shm`.
This test's crane started later, found that trace under its own key, and waited for a take, as it should. We first guessed a starved machine, but that gives other alarms.

**Fix.** The keys also follow from the hosts' names and ports.

**Test.** `two_labs_that_start_in_the_same_second_are_different_runs`. On real processes, a lab with `--lose` and a second one with the same `--start`, begun two seconds later, showed the fault before and not after.
