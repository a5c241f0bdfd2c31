# K7. A clean second path gets only part of a copy

Status: fixed

**How it showed.** Random networks 901002 and 901380 missed 0.14 and 0.06%, and copies nothing.

**The cause.** `connection/schedule/ratios.rs` multiplied the two losses. A clean *second* path made that zero, so one copy was planned, on the lossy path.

**The fix.** In the choice of one copy, the second path counts as losing at least 3%, since it then has only a part of the symbols.

**The tests** are `a_clean_second_path_has_a_whole_copy_behind_a_lossy_first_one` and the first cases, now `found/k7-*`. With four seeds each, they miss one message in all.

**The cost.** Behind a first path that loses over 0.3%, or is new, a clean second one carries a whole copy.
