# TA12. `late` names numbers of an unordered stream that have had no frame

Status: open

Found by the outside test of the core (a model).

**How it shows.** In 20 changes of desk, one or two numbers were named as `late` and then as `lost`.

**Cause.** A run of `Deliveries` spans the gaps between its messages, and an epoch's end corrects before it reports those gaps.

**No time.** No fix was tried.

**Test.** `tests/open-bugs/run ta12`.
