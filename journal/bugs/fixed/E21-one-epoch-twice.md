# E21. A program with no free descriptor got one epoch twice

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** Taking a second stream failed, and the first then gave numbers both as messages and as losses.

**Cause.** A dropped descriptor counted as a dead service.

**Fix.** It fails only its own request. If the program does leave a service that may be alive, it gives up the unread messages.

**Cost.** None.

**Test.** The end of `test_attached.py`. It was not run before the fix; the finder's script showed the bug.
