# RC7. Refused assignments made a desk's release fail

Status: fixed

Found by the outside test of clients' records (a model).

**How it showed.** Beside a program whose assignments were all refused, 18 of 40 releases of that desk failed as `too_old`.

**Cause.** The API noted an assignment before the switchboard had accepted it.

**Fix.** That of [RC1](RC1-earlier-assignment-beats-a-later-release.md): only an assignment that starts is noted.

**Cost.** None known.

**Test.** RC1's, and the finder's script.
