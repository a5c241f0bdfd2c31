# DA5. Hawser desk always too old

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** `hawser desk control --host` was always too old at a round trip of 260 ms.

**Cause.** Three requests in a row, of three round trips each, counted towards its age.

**Fix.** Both lists are asked for at once.

**Cost.** Six round trips must still fit in 2 s.

**Test.** `the_command_asks_for_both_of_its_lists_before_it_has_either`. That fails with the program from before the fix.
