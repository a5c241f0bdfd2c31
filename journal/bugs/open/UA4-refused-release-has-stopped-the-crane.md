# UA4. A release that has stopped the crane answers "not in control"

Status: open; no time

Found by an outside test of takes, releases and desks (a model).

**How it shows.** North releases, and south takes the free crane before north has heard the answer. The release fails with `not_in_control`, although only `unconfirmed` may follow an effect. The right console has the crane. It came with the fix of I1.

**Cause,** by reading. `Candidate::handle_refusal` judges a release by the controller in the next Busy, which does not show whether the crane has obeyed it.

**A fix to try.** That Busy has the age of the crane's last take. If that came after the release was given, and this console may have had the crane, answer `unconfirmed`.

**Test.** Its script is expected to fail.
