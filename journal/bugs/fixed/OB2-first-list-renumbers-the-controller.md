# OB2. A crane's first list gives its running console another number

Status: fixed

Found by the outside test of the operator's tools (a model).

**How it showed.** A reload gave a crane its first list, with its console in second place. That cut the console off, and the standby took over.

**Cause.** The check of I7 skipped a running file with no list, though its console has number 0.

**Fix.** It checks that file too.

**Cost.** Such a list needs `number = 0` for that console.

**Test.** `a_cranes_first_list_must_leave_its_console_the_first_number`.
