# XL8. Sends that wait in a ring get no number when their service dies

Status: open

Found by the outside test of clients (a model), on real processes.

**How it shows.** 150 sends have succeeded, and the receiver hears of none.

**Cause,** from reading. The program gives the numbers, and the service notes only those that it has taken.

**Fix to try.** Keep the ring's count in the notes, or let the program give it to the next run. No fix has been built.

[Its script](../../../tests/open-bugs/clients/xl8-sends-left-in-a-ring-get-no-number.py) is expected to fail.
