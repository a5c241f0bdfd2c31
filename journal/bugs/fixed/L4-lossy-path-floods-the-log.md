# L4. Lossy path floods the log

Status: fixed

**Found by** the outside test of stress (a model).

**How it showed.** 32 unframed streams on a path with 60% loss wrote 14 MB in 10 s.

**Cause.** Each had 1,000 lines a second, outside any limit of the process.

**Fix.** They share a budget of their own, of 3,000 lines and then 100 a second. Beyond its share a stream's reports still go to the writer at once, which gathers them into one line that lists every number.

**Cost.** Under such a flood a report can come up to a second later, and SIGKILL loses it. The log still grows by about ten bytes for each run of losses.

**Test.** `steady_losses_of_unframed_receivers_take_few_lines`.
