# OC9. The move from 0.2 stopped if the fleet has `takeover_after`

Status: fixed

Found by the third outside test of the operator's tools (a model).

**How it showed.** Step 3 of "Moving a running port" was refused.

**Cause.** Its run gives all relays other ports, in a copy of the output that still lists every crane. In an output that cranes run, that edit could move a crane, and the files of the two are the same.

**Fix.** Step 3 now says that no crane runs the copy yet, with `--except 1-65535`. The refusal names that remedy too.

**Cost.** The step as 0.3.0 printed it is still refused, and so the finder's script still stops there. With the new step it runs to its end.

**Test.** `a_copy_of_an_old_output_gets_a_second_set_of_pools_although_standbys_may_take_over`. Before the fix it failed at the words of the refusal.
