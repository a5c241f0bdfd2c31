# T28. A controller that restarts just in time loses the crane

Status: fixed

**Who found it.** A black-box test, on real processes.

**How it showed.** With `takeover_after = "2s"`, the controller was killed and started again after 1.95 s. The standby got the crane in 2 of 12 runs on the port's paths, and in 8 of 12 at 40 ms one way.

**Cause.** Only the old session's silence counted. A takeover could come almost at once after the time, while the controller was still reaching its relay, or was in its handshake.

**Fix** (`connection/responder.rs`). A takeover needs 250 ms more of silence, and 500 ms while the controller is calling. The grace is bounded, since an Initiation can be a replay.

**Test.** `a_controller_that_restarts_just_within_the_time_keeps_the_crane`. Five of its cases failed before the fix.

**Cost.** The quickest takeovers are up to 250 ms slower. So are all beside a controller that calls and cannot hear. A controller with a round trip of well over 80 ms can still be too slow, as in O10.

**Tried.** A grace only while the controller calls. Two cases were left, in which its first Initiation had not arrived yet.

## The attack on real processes

By a black-box test, at 68912aa6. The crane moved in none of 72 restarts. All 80 takeovers came within 0.59 s after the time.
A lead: a controller whose session still sends, but which cannot hear, kept the crane for at least 12 s. It is not silent, so no takeover is promised; it needs a `take`.

## An attempt at that lead, which is not merged

The crane made offers to a standby once its controller had answered nothing for `takeover_after`, and obeyed one that had confirmed them quickly for a second. In virtual time that replaced a deaf controller within 6 s, and a cut of the crane's own uplink moved nothing.
But seed 51 of the swarm of consoles failed: the crane moved 9 ms after a command had arrived, and the judge allows a takeover only after silence. It was not checked whether that controller was deaf. The promise and its judge must first say what a deaf controller is.

## The fix of that lead

The controller knows that it hears nothing, and the crane does not. So it says for how long, in the Yield frame by which it owns up to stalls. A standby whose own calls have gone unanswered in the last 3 s says that it is no better, so a fault of the crane's uplink moves nothing. The crane needs no change.

The judges now allow a takeover if every way from the crane to its controller was cut for `takeover_after`, and some way to the standby was not.

**Cost.** A standby that has lately missed the crane does not replace a controller that stalls either. Deafness counts only while the controller asks for answers, and not in a rush. At first it always did, and an idle crane moved after its own outage.

**Test.** `a_controller_that_sends_but_does_not_hear_is_replaced_unless_the_standby_is_as_deaf`. It failed before the fix.
