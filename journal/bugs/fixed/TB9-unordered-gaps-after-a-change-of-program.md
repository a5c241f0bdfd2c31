# TB9. An unordered stream's gaps got no number after a change of program

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** Messages 5 to 9 were missing, a program read up to 14, its successor attached, and the service was killed. The epoch ended with `next=15`, and nobody was told of 5 to 9.

**Cause.** The service kept only the highest number that a program had had.

**Fix.** Both sides keep the same tally of numbers, and a new program is told all of it.

**Test.** `the_next_program_of_an_unordered_stream_learns_of_its_gaps`.
