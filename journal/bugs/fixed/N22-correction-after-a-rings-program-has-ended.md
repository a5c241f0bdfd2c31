# N22. Nobody hears that a message was late, if a ring's program has ended

Status: fixed

**How it showed.** A program takes a message from its ring, and ends. Within the next second the sender's clock shows that the message may have been late. No line, counter or event said so.
The same held for a correction that was in the ring, but unread.

**Cause.** Only the program knew what it had taken, and when.

**Fix.** The service notes every 50 ms which numbers have been taken (`ring/taken.rs`), and keeps each correction until the program has released it. The library releases one only when it has returned its reports.
For a program that has ended, the service names all that it took in the correction's time: in the log, in the counter, and to the next program.

**Cost.** The service does not know how much time those messages had left, so it names more than the program would have.

**The second fix.** One that the program had named already was counted twice. The service now keeps the program's last 256 reports, and subtracts those that its own range covers whole.
Test: `what_a_program_had_named_itself_is_not_counted_again_after_its_end`, which failed before.

**Tests.** `a_correction_names_what_a_program_had_taken_that_has_ended_or_ends_before_it_reads` and `a_program_that_reads_a_correction_judges_its_own_messages`.
