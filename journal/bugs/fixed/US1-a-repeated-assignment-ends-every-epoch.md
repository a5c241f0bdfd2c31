# US1. A repeated, unchanged assignment ended every epoch

Status: fixed

Found by an outside test (a model).

**Cause.** Each assignment began by ending the desk's last one.

**Fix.** A repeat keeps the epochs. It still counts as a later command, and waits for the desk's word, since the desk may just have gone to another host.

**Test.** `a_repeated_assignment_ends_no_epoch_and_may_name_another_operator`.
