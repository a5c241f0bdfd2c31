# YD6. A crane's reload or stop leaves a direct driver's last commands with no number

Status: fixed

Found by the outside test of direct drives (a model). No release had it.

**How it showed.** Each reload of the crane's command stream, and each SIGTERM, left about seven commands with no frame and no line at the crane.

**Cause.** The stream went back to the host just before it closed. The note of that empty epoch replaced the note of the driver's, so the next stream could not use the end that the desk told.

**Fix.** A stream of commands that closes ends the driver's epoch, and begins no other.

**Cost.** None.

**Test.** `a_direct_drivers_commands_get_numbers_through_its_cranes_reload`.
