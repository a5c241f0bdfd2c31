# Z16. The changelog claims too much

Status: fixed

**Found by** a review of the manual, the tests and the journal (a model).

**How it showed.** The entry of c538f867 said that an overload cannot flood the log, that one end's hidden pause is never silent, and that no restored disk gives a crane to the wrong console. Z18, `docs/clocks.md` and Z5 had exceptions.

**Cause.** Each line was written from its fix's test, and not from the limits.

**Fix.** That build cannot change, so its entry now names the exceptions. They have their own files: Z5 is fixed, Z18 is a limit, and CL3, CL4 and N18 are open.

**Cost.** None. No test can show it.
