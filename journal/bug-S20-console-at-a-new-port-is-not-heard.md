# S20. A console that has moved to a new port is not heard by its relay

Status: fixed

**How it showed.** In the outside case `takes-new-port`, the last path failed for some seconds and then healed. Video went on, but no command reached the crane until another path came back.
With 15% loss, 3 of about 44 rounds at 05bc39f0 were not back after 8 s, and 9 of about 180 on four later builds.

**Cause.** The crane's new port was not the cause. The console's own flow had failed for 2 s, so it moved to a new port by itself. The relay does not know that address, and tried only the trunk that it had heard last.
But all consoles of a crane share that list of trunks. Once a standby had been heard last, each datagram of the controller counted as forged, so it was never heard last again.
The controller still heard the relay at its old port, and so it opened no new trunk. The relay's counters showed it: 500 forged datagrams a second.

**Fix** (`hop/server.rs`). A datagram from an unknown address is tried with the last trunk of each console.

**Test.** `a_console_at_a_new_port_is_heard_although_another_was_heard_last`, which fails without the fix. The simulator's ends never move their own ports, so no scenario can show it.

**The first case again.** All of 77 such rounds came back, the slowest after 1.8 s. Most take 0.5 s, as before.

**Cost.** A forged datagram from an unknown address costs one tag for each console, where it cost one. Nothing changes for a crane with one console.

**Tried.** To undo the check of an end's address (O8), which was the first suspect. It changed nothing.
