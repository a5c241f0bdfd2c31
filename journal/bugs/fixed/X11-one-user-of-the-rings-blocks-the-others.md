# X11. An allowed user of the rings can block the others

Status: fixed

**How it showed,** by reading. A program asks again and again for its stream, and reads no answer. Each answer has descriptors, which the kernel counts against the service's user while they are in flight.
Past that user's limit on open files, no program can attach. One that does read its answers could keep a worker busy with requests.

**Fix.** A user's share is bounded in each thing that it can hold. A session ends at a request that comes before the last answer was read, and counts against its user's sessions until that answer is read or dropped.
So a user has at most two descriptors in flight for each session that it may have. Its requests are answered at 1,000 a second, after four at once for each of those sessions.

**Not chosen.** The program could make all descriptors, so that the service sends none. The worker would then write into memory of a kind that the program has chosen.

**Left.** The bounds are for each user, so its programs share them. No bound could keep them apart: a program can start new processes under any finer name, and it can stop or kill the others of its user. Give each application its own user.
The unit cannot have `PrivateUsers`, under which the kernel would name every application `nobody`.

**Tests.** `an_application_that_reads_no_answers_keeps_few_descriptors_in_flight` and `a_flood_of_requests_is_answered_at_a_steady_pace`.
