# QL15. A watcher that got control missed video with no number

Status: fixed

Found by the outside test of clients (a model), on real processes.

**How it showed.** 130 to 260 ms were in no frame, with no fault.

**Cause.** A port forgot its place in the count at each grant.

**Fix.** It keeps that for as long as the desk has the same crane.

**Cost.** None.

**Test.** `a_desk_gets_numbers_for_the_pictures_between_its_watch_its_drive_and_its_next_watch`.
