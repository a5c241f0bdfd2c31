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

## The attack

By a separate review, which read the change and ran release builds on real processes. **The fix holds against a standby. The same mistake is left between two processes with one token.**

In these runs a crane had three consoles and one path left, through a relay. A proxy gave the controller a new port, and still passed the relay's datagrams to the old one. After 8 s it closed the old one.

| run | d2bd95a2 | with the fix |
| --- | --- | --- |
| the new port | no command for all 8 s | a gap of 199 to 220 ms in three runs, of which the proxy had cut 150 |
| the old port is closed | 29 commands in 3 s | a gap of 8, 9 and 86 ms in the commands. Video, measured in one run, had 353 ms |
| the same, while a second process runs with the controller's key and token | no command for all 11 s | **no command for all 11 s,** in both runs |
| 100,000 forged datagrams a second, of 1,065 bytes, from an unknown address | the relay takes 0.25 of a core | 0.28. The commands had no gap over 9 ms in either |

**What is left.** The second process is refused and raises its alarm. But it goes on asking in a trunk of its own, which has the same console. So that trunk is heard last, and the controller's is not tried.
It needs a process that was started twice, or a stolen token, whose thief [can cut the path anyway](../../../docs/security.md). To try all trunks of the list should mend it, for up to four tags for each console. That was not tried, and this case has no test yet.

Found by reading, and not run:

- **A standby or an outsider gains no access.** Each trunk still needs its own keys and replay window, and its address for replies never changes.
- **A forged datagram** costs at most eight tags, and counts as a guess at each of those trunks. So does a true one of a console that has moved, at the newer trunks of the others. After 2²⁰ guesses a trunk only gets new keys.
- **The test for a known address still covers all consoles.** If a NAT gives a console an address that another trunk of the list has, only that trunk is tried. One with no attachment goes after 5 s of silence.
- **The end keeps its old port open** while it hears the relay there. If a NAT closes it, the silence opens a new trunk, as after any rebinding.
- **A crane that listens** for several consoles has the same code, so it needs the upgrade too. The changelog names only the relays.

The outside checks on this build are in [the record of the checks](../../runs/promise-checks.md).

## After the attack

The first fix tried only each console's last trunk, so a refused process with the same token still kept the controller out. A datagram from an unknown address is now tried with every trunk of its connection, path and role.
That is at most four tags for each console. Test: `so_it_is_beside_another_process_with_its_own_token`. Nobody has attacked this form, and the stream check ran before it. The hand-over check holds with it.
