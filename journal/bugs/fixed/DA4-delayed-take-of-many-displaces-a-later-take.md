# DA4. Delayed take of many displaces a later take

Status: fixed

Found by the outside test of desks (a model).

**How it showed.** `hawser take --all --host` waited 2.8 s for its link, and then displaced a later take.

**Cause.** The client dated its first list by the host's answer, and not by its own request.

**Fix.** The date is that of the request, and [the crane says](../../decisions/order-of-commands.md) whether a command has come since.

**Cost.** None known.

**Test.** That of I5 covers the crane's part. The client's date was checked only by the finder's script.
