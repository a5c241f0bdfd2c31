# QL2. `hawsersrc file=` forgot what it had read ahead, at a crash or a stop (with QL5)

Status: fixed

Found by the outside test of clients (a model), on real processes.

**How it showed.** About a deadline of messages was never shown, and was named in neither run.

**Cause.** The cursor passed a message when the source borrowed it. At a stop the losses went to a bus that nobody read any more.

**Fix.** A message or a loss stays unread until the source has passed it on. What it holds at a stop goes to the stream's next reader, in this run or the next. At first the stop named it too, so a pipeline that played again counted it twice (QF10).

**Cost.** One more lock for each buffer. After a restart of the pipeline, those losses have the field `earlier`.

**Test.** `what_a_source_with_a_file_has_read_ahead_when_it_stops_is_named_in_the_next_run`, and for QF10 `a_source_with_a_file_that_stops_and_plays_again_names_each_loss_once`. Each failed before its fix. Both scripts hold.
