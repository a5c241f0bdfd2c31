# S23. After a long outage, a burst of 20 delays the return by 1.2 s

Status: fixed

**How it showed.** The swarm found it, in seed 1500021174. A sender that listens is dead for a second, and its stream stalls for 1.2 s after its return.
With 5G alone, 8 of 200 such restarts stall for 0.7 to 1.3 s. So do 8 of 200 restarts of that path's only relay. None of 200 cuts of a second does.

**The cause.** After 500 ms an end backs off from a missing peer, and sends an Initial every 60 ms (`connection/search.rs`). A server that has restarted knows no address, so it sends only its one answer to each.
Twenty lost answers then take 1.2 s. After 10 s the calls of an idle end are further apart, so the stall can be longer; that was not played. [S6's repeats](S6-burst-delays-a-restart.md) help only a new process.

**The fix.** An end that has backed off, and hears none of its first hops, repeats its call every 15 ms, for up to 10 s and for 500 ms after the first answer. It does so only if the outage has interrupted messages, and not in a rush or on a busy thread.
After 500 ms of silence the repeat is an Initial, of which a shared trunk sends at most one in 5 ms.

**What failed.** Repeats from every end sent a dead peer of an idle one 220 datagrams a second, where 55 are allowed. Repeats every 5 ms sent that of a busy one 328, where 213 are. And repeats of the hop report did nothing, since a new server does not know the old trunk.

**The cost.** A dead direct peer of a busy end gets 194 datagrams a second in those 10 s, where a live one gets 158. An idle connection, or one whose server was away for over 10 s, calls as before, so a burst still delays its return.
The return of all relays of a thousand cranes was not played on real processes.

**The tests.** `found/S23-*`, in `crates/hawser-sim/tests/`. Of 100 seeds of each of the three, 11 runs stalled before, and none does now.
