# CB2. A stopped `hawsersrc` dropped the messages of an epoch that had ended

Status: fixed

Found by the second outside test of clients (a model).

**How it showed.** 515 of 600 confirmed messages were not shown, on no bus and not in the log.

**Cause.** The service took back only messages of a running epoch.

**Fix.** The source only borrows what it reads ahead, so the service still holds those messages.

**Cost.** None.

**Test.** The finder's script holds. The project has `what_a_source_has_read_ahead_when_it_stops_is_a_loss_for_the_next_program`, whose epoch goes on.
