# M7. With a spare, a crane waits at relays that its controller cannot reach

Status: fixed

**Found by** the outside test of the record of requests (a model).

**How it showed.** A centre lost its routes to two relays of four. All 1,800 commands missed, but only if the crane had a spare. The script showed it in one of two runs before the fix.

**The cause.** A relay said *peer present* for any console, so the crane was content with two relays that had only the spare.

**The fix.** A responder's hop report already names its controller, and the relay now counts only that console. A crane with no controller looks further whichever console is present. The format is the same, but the relays need the new program.

**The cost.** A crane whose controller is away, or that has none, holds four relays of a pool in place of two, and visits the rest.

**The test** is `a_crane_finds_its_controller_at_any_relay_although_a_spare_is_at_the_first`, and the one after it in `adversity/consoles/spares.rs`.

**Later.** RB2 is the case of a spare that reaches neither of the crane's two relays.
