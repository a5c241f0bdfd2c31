# A reload compares settings, and a failed look-up is an outage

**The problem.** One process carries hundreds of cranes. Its file changes whenever a crane, a relay or a pass does, and so
do the DNS and the host's interfaces, with nobody asking. None of that may touch a stream that it is not about.

**How a reload finds what changed.** Only the second way was built.

1. Compare the old text with the new. It cannot see a secret that changed in a file of its own, or a name that moved.
2. Resolve the file to each stream's settings, and compare those with what runs. A periodic look-up is then the same step
   on the text and secrets that were last read, and a half-edited file has no effect until it is reloaded.

A difference only in a path's route or socket is made within the epoch. Any other ends that stream cleanly and starts it
again. Rates and claims could be changed within an epoch too, but the ends agree on them in the handshake.

**All or nothing.** A file can be valid and still fail, on a port that is taken. Undoing would come too late, since a
stream that was stopped has lost its epoch. So each new socket is first opened and closed again, and undoing is kept only
for what that cannot foresee.

**Mistakes and outages.** At first an expired pass, or a pool with no name in the DNS, stopped the whole endpoint from
starting: a fault on one path became a fault on all. So did a missing interface (see [modems](modems.md)), which was noticed only when the limit had to
be written into the guide. Now each leaves its path idle with a warning. Two choices follow:

- A name that is no longer found keeps its last address. The standard resolver call, as Rust gives it, does not tell a retired
  name from a silent server, and a relay that has really gone is left for a spare anyway.
- An interface that a reload names for the first time must exist, or a slip of the finger would idle a working path.

**No peer waits for another.** At first everything that stopped had to be gone before anything started. A send stream
lingers for its deadline unless the peer confirms its end, so one dead crane with a 20 s stream cost another crane 20.2 s of commands.

- *Rejected:* not to linger while the link is down. It loses messages that a short blackout would have let through, and a hostile
  crane keeps its link up and only withholds the confirmation.
- *Chosen:* a closing stream gives up its gateway's socket at once, and lingers with nobody waiting for it. The next stream at that address
  takes the same socket. Only a connection that ends can hold something that another needs, its id or its `listen` port. It gets one
  second, or none if its link is down. SIGTERM has the same limit. The library's `shutdown` still waits for the deadlines, since it was
  asked to send what it has taken.

**The log.** A peer can cause an alarm with almost every packet, and a new epoch at every tick, and none of those lines had a limit: a test
wrote 1,000 of 1,000. Now each stream has one, and the lines over it are summarised by the same rules as for a slow output.

**The watchdog** is fed after a call through every worker's own loop. Feeding it from the main thread would show only that
the process exists. The test stops one worker with `ptrace`, and the feeding stops.

**Measured**, on loopback, on twelve cores of a machine whose others were overloaded; optimised, with assertions on.

- `operating_a_pool_costs_no_deadline`: eight streams of 2,000 messages a second, each with one path and a 60 ms deadline.
  A relay is added, one upgraded, one retired, the secret rotated, and both survivors replaced. In three runs, 332,830,
  334,428 and 333,334 messages were delivered and none was lost or late, with one epoch each.
- A centre's host with 500 idle streams and pools of 32: a reload that changes nothing takes 45 ms, nearly all off the
  workers; one that adds a relay to all three pools takes 0.44 s, in 1,500 separate calls to them.

**Not tried then.** No test ran under a real systemd; [one does now](files-as-typed.md#the-units). The units are checked by `systemd-analyze`, their commands are run by a
stand-in, and a traced service's system calls are checked against their filter.
