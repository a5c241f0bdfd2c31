# UA7. A desk's commands get no number at the crane, if its host stops while it is cut off

Status: fixed

Found by the outside check of the first fixes (a model). It is another case of UA3.

**How it shows.** A desk writes 200 commands a second, and is cut off. Its host gets SIGTERM and starts again, and the desk's path returns. The crane has a clean end at 100, and the desk has numbered 483. The new host logs `lost_after_end` for the 383, and the crane is never told, although `desks.md` promises that. So it is after `kill -9` of the host with no cut, but that end is not clean.

**Cause** (from reading). `switchboard/carried.rs` keeps what it owes in notes, but not which epoch of the crane has carried which of the desk.

**Fix.** Those pairs are in the notes too.

**Test.** `a_crane_gets_numbers_for_what_its_desk_has_sent_while_their_host_restarted`.

**Not covered.** A crane that goes to another host gets an end that is not clean, and those numbers only if it returns to the first.
