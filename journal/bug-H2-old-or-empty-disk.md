# H2. A crane with an old or empty disk does not catch up

Status: fixed

**How it showed.** After a restart with an old, missing or zeroed file, the crane obeyed an old console, threw its controller out, or forgot a release.

**The cause.** It believed any file. With none, it believed the first console that asked to resume.

**The fix.** The file is current only if a copy in memory, from the same boot, agrees with it. Otherwise the crane holds an *inquiry*: it obeys nobody until it has heard every listed console, or one takes it.
No timer ends that. It replaces the old rules for a start: the 100 and 300 ms of listening, and the later term that could displace a controller. Once the crane has decided, only a take, a release or a takeover moves it.
A console counts as heard only if it repeats a challenge, since a relay can replay what it said before the start. The consoles that a take did not wait for are saved as *unordered*: if the clock has gone back, their terms look later than they are.

**A2.** After 2 s the crane and the waiting consoles raise `controller_unknown`, with the missing consoles' names and the remedy. It is repeated each minute, and is also the paths' fault in the status.

**A3.** The trial patch let a standby's word displace a controller at any time. Here a console's word counts only during the inquiry.

**The tests.** `consoles/disks.rs`, the swarm with old and empty disks, and `only_a_file_that_is_provably_current_...`, which fails with the old program. The model has four kinds of disk.
It finds three planted bugs: any disk is believed, a replay is believed, and all terms are taken as ordered.
The fuzz target `consoles` now boots its crane too. That showed a fault of the target: its relays marked every reply as the first console's, so no standby had ever been answered. They are now, and its corpus passes.

**The first cases** (`cases.py H2`, and A2a, A2b and A3 of `handover.py`) pass.

**The cost.** After a boot with a console out of reach, the crane needs one `take`. So does a new crane whose standby has not started yet. After any boot it needs one more round trip.
The handshake has a new reply, Wait. An older console cannot answer its challenge, so consoles must be upgraded before their cranes.

**What no fix can mend.** If the disk is replaced and every console that knew of a command has restarted, nothing shows that command. The model found one more case: with a lost disk, and a clock that is back at the very second of an earlier term,
a term is used twice. A commanded take may then displace a controller that its console did not know of. The model now assumes that the clock does not hit that second.
