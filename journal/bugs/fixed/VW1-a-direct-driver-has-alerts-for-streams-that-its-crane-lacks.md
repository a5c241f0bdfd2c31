# VW1. A direct driver has alerts for the streams that its crane's model lacks

Status: fixed

Found by trying `hawser status --fleet` on an inventory with models. No message was wrong or lost.

**How it showed.** A desk with `route = "direct"` drove a crane that had no boom camera and no horn. It had both streams as `down` for the whole drive, the horn as `unmatched` too, and an incident with no end. Through a host it had none of these.

**Cause.** A desk opens all its ports' streams in each drive, and did not know which of them the crane should have.

**Fix.** The host names the streams that it lacks for that crane, beside the drive's tokens. Those are `unused`. A stream that the crane should have, and does not open, is still `down`.

**Test.** `a_direct_driver_has_no_trouble_with_the_streams_that_its_cranes_model_lacks`. The same inventory showed the fault before the fix.
