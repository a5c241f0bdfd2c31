# XD5. A held take or release undoes a later assignment

Status: fixed

Found by the outside test of desks (a model), on real processes.

**How it showed.** A plain take or a crane's release had a date, and was held up. Meanwhile a desk got control. The older command then succeeded, and the drive ended. In reverse, an old assignment gave control after a later release and take.

**Cause.** Takes and releases had one order, at the crane and its consoles, and assignments had another.

**Fix.** They have [one order](../../decisions/compare-and-set.md). Each grant of control gives the crane a new challenge, and the crane tells its age beside that of its last take. A take that keeps the driver leaves it out.
The crane's own host judges an assignment against its takes and releases as it writes the question, and a release against its assignments.

**Cost.** 8 bytes in a Busy that has a history. A take that follows an assignment within 250 ms needs one more round trip. A plain one whose handshake crosses an assignment fails.

**Tests.** `no_command_that_was_held_up_undoes_a_later_one_of_any_kind`, and on real processes `a_take_or_a_cranes_release_that_is_delayed_ends_no_later_drive`.
