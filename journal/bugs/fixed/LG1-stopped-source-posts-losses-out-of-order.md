# LG1. A source that stops posts an old epoch's losses among the new one's

Status: fixed

**Found by** the random test of `program/accounts/`, on its first run with a pipeline that reads ahead.

**How it showed.** A reload ended the epoch while 19 messages were read ahead, and then the pipeline stopped. Their `hawser-lost` came after all events of the next epoch, so the old epoch seemed to lack them.

**Cause.** A stop handled all other events first, and the unused messages last.

**Fix.** It keeps their order. That costs nothing.

**Test.** `every_record_agrees_in_a_pipeline_that_reads_ahead` failed before the fix, on seed 2.
