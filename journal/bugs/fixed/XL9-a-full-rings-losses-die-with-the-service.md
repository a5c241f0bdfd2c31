# XL9. The losses that waited for a full ring did not outlast a crash

Status: fixed

Found by the outside test of clients (a model), on real processes.

**How it showed.** A stalled viewer never heard of 2,500 confirmed numbers.

**Cause.** The service's cursor passed a number once that was in the ring's backlog, which is only in memory. A linked program's queue had the same fault, if the program hung and was killed.

**Fix.** The reader says how far it has come, and the next run subtracts. An attached program writes that into its next ring's header. A linked one keeps it in a note, with an unordered stream's gaps.
That is exact, so it also ends the doubt that [XC2](XC2-crash-leaves-messages-in-hand-with-no-number.md) left for these readers.

**Cost.** Nothing for a ring. A linked program with a file stores two words for each message that it reads.

**Test.** `a_program_whose_ring_was_full_when_its_service_died_gets_a_number_for_each_message`, which failed before, `a_linked_program_that_hangs_and_is_killed_hears_of_all_that_it_never_read` and `however_a_program_ends_its_next_run_reports_just_what_it_has_not_read`. The script held.
