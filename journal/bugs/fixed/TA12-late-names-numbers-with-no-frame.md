# TA12. `late` names numbers of an unordered stream that have had no frame

Status: fixed

Found by the outside test of the core (a model).

**How it shows.** In 20 changes of desk, one or two numbers were named as `late` and then as `lost`.

**Cause.** A run of `Deliveries` spans the gaps between its messages, and an epoch's end corrects before it reports those gaps.

**Fix.** `Deliveries` knows of which numbers the application has not heard yet (`clock/gaps.rs`), and cuts them out of each range. That also holds for a correction in the middle of an epoch, and in the libraries.

**Cost.** An unordered stream gets one more report for each open gap.

**Tests.** `a_late_frame_spans_only_the_numbers_that_have_had_a_frame` and `a_late_report_spans_only_the_numbers_of_which_the_reader_has_heard`. Both failed before.

**Left.** A range can still span a gap if over 1,024 are open, if a full backlog merges reports, or if the service answers for a ring's program that has ended.
