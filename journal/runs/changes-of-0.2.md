# Every fix and change of 0.2.0, by bug

This is the full list as released at a4f87b33. [The changelog](../../CHANGELOG.md) has what a user must know.

### Upgrading

This list is for 0.1.0, and for the unreleased build 2b92335, which also calls itself 0.1.0. A step that names neither is for both. The ids are those of the fixes.
Each restart of an end gives its streams new epochs, so choose a time when the cranes are not moving.

1. **From 0.1: convert the files,** by this table, and issue all tokens again. For a fleet, convert the inventory.
   A peer's streams now share each path's `rate`, and a token must allow it. Give urgent streams `priority = "high"`.
2. **Correct what is now refused or limited.**
   - Give both ends of a stream with a steady latency the same `deadline` (O3).
   - Give two responders on one host different ids, or each its own `state_directory` (T3).
   - If two paths use one token at one relay, give that token the sum of their rates (O14).
   - Give each crane, each console and each forwarding end of two-way UDP a state directory that it can write and that lasts (H1, H2, H3, O2). The package's units have one. A container needs a volume.
   - Do not lower a `generation` from now on (H8).
   - `take`, `release` and `drain` need Linux 5.3 with `CONFIG_UNIX_DIAG` (X3).
3. **Run the new `hawser check`** on each file, or the new `hawser fleet` on the inventory. Both refuse more than before (N12, R8). Run `hawser fleet` into its old output directory, and keep that: it finds unsafe edits by comparing with it (T2, T9).
4. **Change the applications.**
   - From 0.1: one that reads frames must skip the kinds that it does not know. One that links the library needs the new API.
   - One that keeps a `valid_until` should ask the message's expiry instead (N1).
   - One that reads a gateway with no frames should give its socket room for a deadline of messages (T20).
5. **Upgrade the relays,** one at a time. A new end cannot use an older relay (N13).
   From 0.1, a new relay cannot serve the old ends either. So run the new relays on other ports, and move the cranes one at a time.
6. **Upgrade the ends.** From 0.1, upgrade both ends of a connection together. From 2b92335:
   - If all paths have relays, upgrade a crane's consoles first, and then the crane (H2).
   - On a path with no relay, the end that listens goes first (N13). For a crane that listens for a list of consoles the two orders conflict, so upgrade it and its consoles together.
   - Upgrade both ends together if they have `same_host` (N2), or 7 or 8 paths (N15).
7. **Run `hawser take --all`** at the controller of the cranes that were upgraded together with their consoles. Those obey nobody until then (H2). It also takes a crane that was released, so name the cranes if there is one.
8. **Update what is around Hawser.**
   - Replace the dashboard, the alerts and the dissector. From 0.1, the two tables under Changes have the new names for your own scripts.
   - Copy the guide's `roll_out` again. In a unit of your own, reload with `hawser reload $MAINPID` (T16).
   - If an `allowed` names the MAC address of an Ethernet tunnel, update it: that address can change once (H11).

**Mixes of builds that were tried,** each once and briefly, on real processes. None had the final commit: the journal has the runs.

| builds | result |
| --- | --- |
| 2b92335 to 68912aa with relays, in the order above, and back in the opposite order | the crane kept its controller, or its release, with no `take` |
| relays of 68912aa, and one or both ends of 2b92335 | no message was missed, also in a cut. The older end counts some of the newer one's packets as `malformed` |
| ends of 68912aa, and relays of 2b92335 | nothing gets through, and the ends log `wrong_version` |
| the commands of 68912aa, and services of 2b92335 | `status`, `take`, `release` and `drain` work |
| 05bc39f and the build with the fix of X4, as crane, console and relay in every combination, and on direct paths | streams, takes and restarts worked |

A mix with 2b92335 on a direct path, or with the tunnel or two-way UDP, was not tried.

## Fixes

Each has a file in the journal, with its cause and its cost. Where a part of a bug is left, it is in the README's known issues.
Several fixes change the wire format within version 3.

### Who controls a crane

- **H1, H3.** A `take` or `release` is confirmed only when the crane has synced it. If the disk fails, the command fails, the crane keeps its controller, and raises `state_not_saved`. The state directory is `NAME.state` beside the file by default; in the library, or if the file is a pipe or `/dev/stdin`, a crane with several consoles must give one.
- **H1.** A take returns after two writes to the crane's disk, which adds a control frame. A second process cannot run a crane from the same state directory.
- **H1, H2.** A console of a list saves its last term in its state directory, so its restart no longer lets a crane's old disk undo a command. A `take` or `release` waits for that write, and reports an error if the console cannot make it. In the library, give each console a `state_directory`.
- **H2.** A console's saved term gives it no crane that has another key. A crane with a new key and an empty disk needs one `take` if its consoles have restarted.
- **H2.** A crane that hears of a later term than its own stops, and asks its consoles who is in control.
- **H2.** After a boot, and at its first start, a crane obeys nobody until it has heard all its consoles or one takes it. It raises `controller_unknown` meanwhile. This adds a reply to the handshake, which an older console cannot answer.
- **H2.** A console that knows no term no longer lets a crane's old disk undo a command. A crane that boots beside such a console needs one `take`. So does a crane that is upgraded together with consoles that saved no terms. A term of another crane with the same `id` no longer stops a running one.
- **H17.** A log or a program that is far behind is no longer told the wrong controller for the newest epoch.
- **H18.** `take --all` and `release --all` fail if an endpoint hangs up on them, where they left its cranes out in silence.
- **O7.** A console can take a crane through an overloaded relay that has barred the controller.
- **H4, H13, H15, H16, N4.** No reload moves a crane or leaves it without a connection. A controller with a new key keeps the crane, a new stream is told the controller, and `--all` includes cranes that a reload is restarting.
- **H5, H6, H7, N14.** An idle crane's own outage causes no takeover, a failed take never acts later, a take that succeeds has had its effect, and terms never run out.
- **H8.** Each end remembers its peer's highest `generation` across a restart. So a `generation` can no longer be lowered by a restart: raise it.
- **T1.** New keys no longer undo the release of a crane with no list of consoles. A new peer that gets the id and the directory of a released one needs a `take`.
- **T4.** A crane that is restored from a backup with its old keys no longer obeys a console that has lost it since. It waits for a `take`.
- **T3.** A responder does not start if another process runs another crane with the same `id` from its state directory. One that was refused stays refused until its id or its directory changes.
- **T8.** A crane keeps its controller after a downgrade. Its file now has two lines. Builds between 2b92335 and this one read only its term and its controller.
- **T2, T5.** `hawser fleet` refuses an edit that would give a console another number or another console's key, as when a standby becomes the host or a new one sorts first. Its error has an `[[exception]]` to add.
- **T9.** `hawser fleet` refuses new keys, or the removal of a console, for a crane that a standby may take over. Deploy `takeover = false` in an exception first. New keys for such a crane then take three roll-outs.
- **T6.** A host that changes its centre is listed as `removed` before it is `added`, so the guide's roll-out no longer leaves it stopped. It is stopped and started, and not reloaded.
- **T14.** A crane with no list of consoles confirms a `release`, and a `take` after it, only when it has saved it. While its disk fails, it cannot be taken back.
- **T15,** in part. A new `id` no longer gives a crane to its first console, or undoes a release. A crane with a list then needs a `take`.
- **T17.** `take --all` and `release --all` include a console's cranes that have no standby. So `take --all` also takes such a crane back after a release.
- **T27.** `hawser fleet` and the guide say that a crane with a standby needs a `take` after a move with new keys.
- **T28.** A controller that restarts just within `takeover_after` keeps the crane. A takeover now comes at least 250 ms after that time.

### Never silently late

- **C1, N11.** A pause that a hypervisor hides, at either end, gives numbered losses. What was handed over before it showed is reported as `late`. It no longer costs a true `min_delay`. A route that gets shorter costs margin for a round trip, unless another path is watched. A Report has a new flag, which older ends ignore.
- **N11, N16.** A hidden pause is also reported if it is under 2 ms, early in a session, soon before one of the sender, or soon after a route grew. A false `min_delay` that one quick report exposes is dropped. Pauses of both ends within a second can cost a true one.
- **N11.** So is a hidden pause just after the forward delay grew, or just after one of the sender. A way back that becomes quicker no longer gives a reported pause back to the bound of a cut path. A burst that drains just as a lasting queue forms on every way back can now make the clock bound too high by that burst.
- **N11.** A pause of the sender no longer hides one of the receiver, once a report has had the time to reach it. A receiver that suspects a pause of over 2 ms sends one more control packet, except through an overloaded relay. A Report has a new flag, *urgent*, which older ends ignore.
- **N1.** A message's expiry counts the time for which the host is suspended: `Message::expiry` in Rust, `hawser_has_expired` in C, `Message.has_expired` in Python. Use it in place of a kept `valid_until`. After a suspension, a framed gateway names as `late` the messages that were still valid when it began.
- **N1.** That report now covers deadlines of over 6.4 s too.
- **N1, N2.** A suspended host or a slewed clock no longer makes a message silently late. `maxslewrate` is not needed. Upgrade two ends with `same_host` together.
- **N10.** A long steady latency is kept. Such a stream may use 64 MiB, and what does not fit is a numbered loss.
- **N17.** Fewer messages that were on time are reported as `late` after a queue drains. A radio's jitter no longer causes such reports, or moves a steady latency. A steady latency can be up to 4 ms longer for a second after a hidden pause.
- **T31,** in part. A link that is held and then drains at once is no longer taken for a hidden pause, which made a steady latency release messages early. One that drains at its own rate still is, if the stream fills a fifth of it. A hidden pause just after a route has grown may be found later, or not at all.
- **O3.** A receiver refuses a stream whose sender's `deadline` would cut its steady latency, and both ends raise `deadline_too_short`.
- **O3.** A receiver no longer shows a stream as `unmatched` after its sender has removed it.
- **T21,** in part. Messages no longer wait in silence while the host of a gateway, a two-way server or a client does not answer ARP. Those that the kernel holds are named as late or lost, and later ones are numbered losses until it answers. That costs a system call for each batch to another host, and messages with a deadline of seconds that the kernel would have delivered in time. In doubt a held message is named as late. This needs Linux 5.0. There is still no line if the epoch ends in the first 10 ms of a wait, if the kernel's queue overflows and the host answers before the deadline, or on an IPv4 route with an IPv6 next hop.
- **R1.** Messages that are already old at `send_at` no longer make an idle endpoint call itself overloaded, and shed a stream.
- **R5.** `hawsersrc` reports a buffer that waited through a pause as lost, and does not hand it over late.
- **T11.** After a pause in which the stream was silent, `hawsersrc` no longer stamps buffers seconds into the future.
- **T10.** `hawsersrc` no longer loses messages while a sink waits for the clock, also with a `ts-offset`. It reads ahead for that, with one thread and up to 1,024 messages. The README's receiver lost about 45% on a perfect link.

### Numbers, epochs and reloads

- An unordered stream no longer delivers a message twice when its work budget runs out (C2), nor wrong bytes from a sender whose long messages share symbols (C4).
- **T20.** Without frames, a message that the application's socket on loopback has no room for gets a `lost` line. A gap releases up to a deadline of messages at once, so give that socket room for them. It costs a netlink request for about every 60 messages.
- **T24.** A backlog of over 8,192 symbols is shed, and the sender is told. Before, the oldest of it was dropped in silence, and held up what followed.
- A reload no longer mixes the epochs of a peer or a stream with those of its successor at the same name or gateway (R2). The successor starts a round trip later.
- In the library, a peer or a stream that is added while another thread closes one of its name waits for that, and so does a reload (R2).
- A receive stream that is reloaded, closed or stopped learns its sender's last number, and reports all that it does not deliver (R3). That takes a round trip, and a new control frame, Close. Messages that are held when an epoch ends are numbered losses.
- A stop or a reload numbers every datagram that waits in a gateway's socket, also for two-way UDP (R4).
- A two-way `listen` address keeps its socket across a reload, so each request meanwhile is sent or logged as refused (R4).
- A log that fails for a while, as on a full disk, no longer loses reports of losses (R6).
- An endpoint's totals count each message once across reloads, and no series is on the page twice (R7).
- A reload keeps the epochs for a token with another rate, and for a port that is taken at another address. A token's higher rate holds from the next handshake. `hawser check` leaves out the costs of paths under 64 kbit/s, and no longer hangs (R11).
- Messages that find nothing listening at a gateway on the same host, or at a two-way server on loopback, get `lost` lines (O1).
- So do the requests that a two-way server's own host refuses, as far as its ICMP errors go. They raise `no_listener` (O1).
- **T13.** A `hawsersink` that stops ends its epoch, also if another element has the same file. For that the library has `Stream::restart`. Such a stop takes up to the deadline and half a second.
- **T22.** `hawsersrc end-with-sender=true` no longer ends because of a sender that stopped before the element started. It waits for the next sender.

### The tunnel, two-way UDP and the commands

- **H9.** The forwarding end of two-way UDP forgets its clients when the requests' epoch ends, so a reply for the old console cannot reach the new one.
- **H11.** An Ethernet tunnel has the same MAC address at every start. If udev gave it a lasting one, it changes once: update any `allowed` that names it.
- **H12.** A tunnel numbers up to 4,096 packets that wait during a stall, and counts and logs any more as `refused`, in lines that name no stream.
- **H19.** An address that a reload takes from a tunnel's peer is no longer that peer's when the reload is done. Such a reload takes up to 50 ms longer.
- **O2, H10, X6.** A late two-way reply reaches no other client after a boot either, and no local user can stop the forwarding end. That end now needs a state directory that it can write; without one, and at a first start, new clients wait until two minutes after a boot, with the alarm `ports_not_saved`. A part stays a known issue.
- **T12,** in part. A forgotten two-way client's socket stays bound for its two minutes, so no other process of the host gets its late replies. That holds for up to 512 sockets, and at most an eighth of the endpoint's limit on open files.
- **O4.** A download's own drops in the tunnel no longer raise `deadline_missed`, except in a class of high priority. `hawser check` gives the costs of every peer.
- **R8.** `hawser fleet` refuses an inventory in which one stream delivers to a port from which another sends, or two hosts deliver different streams to one port. Move such streams' bases further apart.
- **R9.** `keygen`, `init`, `token` and `fleet` sync each new secret to the disk before they show or use it.
- **R10.** The child of a `fork` can drop or close an endpoint and its handles, and exit. It still cannot use them.
- **T26.** The child of a `fork` no longer keeps its parent's UDP ports, which made a reload or a restart fail. That costs the child a system call for each socket.
- **R12.** An endpoint no longer takes a port that its file names as a source port, so gateways above 32767 work.
- **T16.** `systemctl reload` fails whenever the service refuses its file. The unit runs the new `hawser reload PID` for that, which waits for the outcome. The guide's `roll_out` names the hosts that failed.
- **T19.** A reload that adds, moves or removes a tunnel class no longer restarts the others.
- **T23,** in part. Two-way replies come from a `forward_to` that is a mapped IPv4 address, and to a client that has asked a broadcast or multicast address.
- **N7.** If `hawser fleet` fails or is killed, the next run lists its changes too. They wait in `unlisted-changes` in the output directory.
- **N12.** `hawser check` refuses `[::]` beside an IPv4 address on the same port.
- `hawser fleet` checks the relays' files as `hawser check` does.
- The Python package raises `ConfigError` for a setting that is out of range.

### Paths and pools

- A reload or a DNS change that gives a relay another name, or the address of another, no longer leaves its path dead (N3). The standby of a link-local IPv6 relay now takes over (N9).
- Two ends that reach different parts of a pool now meet at any relay that they share (N5). An end whose peer is away waits at four relays, and visits one more. In a pool of more than four, that up to doubles what it sends.
- A stranger who sends to an end's port no longer keeps it on a dead NAT entry (N6).
- **T7.** A draining relay wakes idle connections whose `keep_alive` is over 250 ms, so that they too move in time. One with no other relay stays awake until the drain ends.
- **T18.** A dead idle peer is logged as `no_peer` and not as `no_handshake`, if the relay has this fix. A relay or a listening end from before N13 is logged as `wrong_version`.
- **T34,** in part. A console that is restarted with a wrong `public_key` logs `no_handshake`. It logged `taken`, and raised `peer_taken`. A rival that the crane has named is still blamed after it has gone, while the crane is away.
- A silent DNS no longer holds up the start of `hawser endpoint` (N8). A name that takes over 200 ms gives a warning, and its path comes up when it is found.
- A control packet always fits the least `mtu` (N15). A report that is too long for that, as with 7 or 8 paths after some days, is sent in two parts, which an older end misreads.
- An empty or tiny message no longer holds the target rate at or near zero (C3).
- **K2.** A path that drops much of the data is no worse than its cut, also with two paths. The others then carry what they would after that cut.
- **K3.** The same holds if it drops one stream, which now raises the alarm `stream_dropped` and the alert `HawserStreamDropped`. A Tally has two more bytes for each path; upgrade both ends.
- **K12,** in part. Under a `budget` of less than about 1.6, a path that drops much no longer takes the room of a lossy path's repairs.
- **K13,** in part. Under a `budget`, a path that has dropped much is probed with a few repairs, and is used again about a second after it has healed. It waited 10 s or more. A path that drops in pulses can cost about twice as many messages as before.
- **S17.** Under a `budget`, a stream no longer stays on poor paths after a queue on its best one has overflowed. A stream of high priority may then take up to twice its budget.
- **S18.** A short queue that overflows no longer raises `stream_dropped`.
- **K7.** A clean second path carries a whole copy behind a lossy first one.
- **O11,** in part. A path that fails again soon after it was trusted is doubted for 10 s, and not for 2.
- **X1,** in part. A cut no longer has to wait until a narrow path's turn comes. A path under 1,000 bytes is used 50 ms after the cut is seen, and not 500 ms.
- **X1,** in part. The search for a path's MTU no longer stops after one lost repair, nor trusts a size that passed before the MTU fell. It takes about half a second.
- A relay recodes a stream again after 12 days or more in which its hop was clean (C5).

### Security

- **O8,** in part. An outsider who has got a path during a fade loses it when the fade ends. It can no longer keep an end from its new port by passing a few datagrams on. An end sends ten Initials a second for 5 s after its address has changed.
- **X7.** Slow replays of many recorded Initials no longer keep a restarted end away from one that listens. On a path with no relay an Initial has a date, of 8 bytes, which older ends ignore.
- **X4,** in part. A console that takes a crane while a path is cut from the crane to its relay has the whole of that path. The crane gives it a proof of control for the relay: one new control frame, and two new fields of the hop report. Older programs skip them, and keep the old limit.
- **X2,** in part. A thread that is 80% busy fragments at most 10,000 IPv6 datagrams a second for a narrow router. Beyond that, the path loses its long datagrams until its MTU is found, so set the true `mtu` at a busy host.
- **X5,** in part. On a busy thread, a relay that keeps asking for over a tenth of it gets next to none of its recoded packets decoded. Costly cranes can bring that upon an honest relay, and their neighbours then lose a little more.
- Dropping long datagrams on one path no longer overloads a thread on all. Messages are cut for a narrow path that they can do without only while both ends' threads keep up. Control packets have two new flags for that, which older ends ignore (X1).
- A forged ICMP message no longer makes an end or a relay fragment a path. IPv4 datagrams now leave without the DF bit, and an IPv6 router is believed only if it quotes a recent datagram (X2).
- **X3, H14.** Another user of the machine can no longer stop `hawser take`, `release` or `drain`, or make `--all` fail. This needs Linux 5.3 with `CONFIG_UNIX_DIAG`.
- **X4.** A console that is not in control is held to a sixteenth of the crane's hop, also with recoding, after a release and after the crane's restart. Upgrade both the relays and the cranes for it.
- One lying relay no longer stops all of a thread's connections. Its equations get at most a tenth of the thread, and it is quarantined if they name symbols that do not exist (X5).
- **X7.** Replayed Initials no longer make a relay refuse or delay its connections, or fill an end that listens. One that is replayed no longer keeps a restarted end out.
- An outsider can no longer take a path by racing the Initial when a token or a pool's secret is renewed, or when a trunk's opener leaves (N13). A CookieReply now has the client's address, so a new end cannot read that of an older relay or listening end.
- **O5.** An overloaded receiver pauses a peer's stream of high priority before its neighbours' normal ones, if it is over 1.25 times their size, and such streams are over a quarter of the load.
- **O6.** Connections whose peer is missing get only the time that the others leave.
- **O7.** A standby can no longer make an overloaded relay drop the controller's commands, nor can the console that was in control before.
- An outsider who wins the race for an end's first Initial loses the path when it drops or delays packets. Guesses at the 64-bit tags are limited for each key, and a relay status has a second byte for that (O8).
- **O14.** All the paths that use one token at one relay share its rate and its work budget. If two of your paths do, give that token the sum of their rates. `hawser check` warns if it has less.

### Stalls, overload and resuming

- **D2.** A receiver that is nearly full no longer pauses streams for a stall, and one that has paused some pauses far fewer more. An overload that begins with a stall is met later by a few times the stall's length, and at most by 400 ms. Stalls that come too often for its load are no excuse, and raise `overloaded`.
- **D1, D2.** A passing stall no longer starves a connection, pauses streams, or makes senders keep their rate for a cut.
- **D1, D2, D11, O9.** A receiver that is behind passes over packets that are needless or late, and drops bulk before commands must wait for it. Its reports count these as arrived, and also what its sockets drop in a stall,
  so its senders add no repairs for them. A stall of 100 ms then pauses nothing. A receiver that shares its core pauses only after 400 ms. While it cannot keep up, bulk is dropped after 10 to 25 ms, where it was 50, and `overflowed` also counts what a stall has made late.
  It authenticates a random few of those that it sheds, so that a relay cannot hide its losses behind them.
- **D3, D4, D7.** An overloaded sender always raises `overloaded`, and pauses enough within a second. While streams are paused, its turns add up to 6 ms, where they added 4.
- **T32,** in part. A starved receiver raises `overloaded` even if it has nothing to pause. On a shared core it can still miss up to about 60% with no alarm.
- **T29,** in part. An overloaded sender with one peer raises `overloaded`, and a starved one does so sooner.
- **D3, D4.** A sender's turn is bounded. In an overload it keeps its commands and some video whole, and reports losses in time, unless it has only a small share of a slow core. It pauses streams at about 5% less load than before, so just over its capacity it delivers less: 93% of 21 simulated cranes' messages, where it delivered all.
- **O9.** An overloaded receiver that falls behind again keeps some streams whole, and leaves a tenth more of its time free while over a fifth of its load is paused.
- **D3.** A sender that is far behind pauses all that starves at once, and numbers a gateway's drops before it reads the socket. Stalls no longer pause more and more. A `shed` line covers a whole run, and can come 300 ms later. An `Adapter` has a new optional method, `count`.
- **D3.** On a shared core, a steady stream of commands waits for one turn, where it could wait for two. Such a turn reads some sockets that are empty.
- **D12,** in part. A flood of short repairs costs its neighbours far less on a thread that has only a part of its core. A turn drops a deferred connection's repairs after the first 1,024, as `overflowed`, but leaves each path 128.
- **D10,** in part. Idle peers no longer keep a slow, stalled or shared thread overloaded. While either end's thread is full, a connection with no recent message does not wake for a call. If that thread has a hundred connections or so, the `keep_alive` is also at least 500 ms. So its dead or restarted peer is found up to 400 ms later then.
- **D5, D6.** Paused streams always get another try, and an overloaded receiver keeps the others whole.
- **D8, O9.** A stream with under 100 packets a second is never paused. A receiver stops decoding a stream as soon as it pauses it, which saves its commands.
- **D9.** An overloaded relay no longer drops an urgent stream for its own repeats. Above about 190 messages a second, the sender makes fewer on that path.
- **S1.** A displaced sender no longer fills its successor's hop through a third relay.
- **S14.** A sender that migrates to a relay where only a standby receiver waits no longer gives up its session for that one.
- **S2.** A sender that wakes no longer takes the relays back from a standby that has just replaced it.
- **S3.** A route that gets longer just after congestion is taken for a queue for only about 200 ms, also with jitter. The test for it slows a full path by 30% for about 100 ms.
- **S12.** `hawser sim` excuses less: it times stalls on paths with twice the stream's rate and in bursts of 20, and judges late reports after a fall of the rate and in short fades. A third of the swarm's seeds draw tighter paths.
- **S4.** After a short fall of a link's rate, a stream of lower priority resumes sooner.
- **S5.** An idle connection with no relay resumes within 500 ms of a restart. With a direct path `keep_alive` is now 100 ms by default, which is 2.5 times the idle traffic.
- **O10,** in part. A fade during a `take` costs less. The crane repeats its Response every 2 ms until the take is confirmed.
- **O10,** in part. A `take` on the microwave alone stays within 300 ms in a fade of 50 ms. The console sends a new control frame, Invite, which an older crane skips. After a take, a receive stream that the crane does not send takes up to a second to close.
- **O10,** in part. An idle end with `connect` finds a peer that was dead for long within 500 ms. It calls a missing peer every 100 ms, also with a longer `keep_alive`.
- **S20.** A relay hears a console that has moved to a new port, also beside a standby or a refused process. Before, no command crossed that path again. Upgrade the relays, and the cranes that listen.
- **S21,** in part. A sender finds a receiver of a higher generation in time also over a path of under 2.7 Mbit/s, or after a dip of its rate. Before, that could take over a second. A thin path that is cut carries an Initiation every 60 ms for that.
- **S6.** A restart that meets a burst of 20 lost packets resumes within 500 ms. A handshake that is stuck repeats its hops' requests every 5 ms, for at most 400 ms.
- **S22.** The same holds if the end restarts at once, and the burst begins while its relay still refuses it. That costs up to 80 small packets on each path.
- **S7,** in part. On a link with a very short queue and no true `rate`, long messages are no longer lost for seconds. Video misses less there: if loss lasts and the link's rate can be measured, the path is paced at that rate. This does not apply to a link that has carried far more before.
- **S15,** in part. With no `rate`, a stream of low priority keeps to the capacity that was measured, and no longer floods the link every second or two. It gets about 3% less.
- **S8,** in part. The `copies` policy now slows down for a queue, as the others do. It filled a slow link's queue for good, and losses were then reported late.
- **S8, S9,** in part. Far fewer losses are reported late on a slow last path. No stream may fill a link's queue beyond the time that a report has, and a path under 0.3 Mbit/s gets fewer and shorter control packets. A spare path needs a few round trips to reach its rate, which can cost some messages at a session's start.
- A stall of about 30 ms no longer makes a busy relay refuse connections (F2).
- On a link of under 18 Mbit/s, repairs again wait five seconds before they reach a rate that has failed twice (F3).

### The 99.9% with a path cut

- **K1,** in part. Commands and other slow streams miss about 0.01% after a cut, where they missed 0.1 to 0.27%. While only lossy paths are left, each repeats their messages, and sends filler of up to 2,000 packets a second (about 1 Mbit/s), or up to half of a thinner path, down to 0.8 Mbit/s. A `budget`, congestion or an overload stops both. Filler starts over 2 s, and comes back at half after a shortage. Filler is a new form of Repair, and counts in `hawser_path_repairs_total`.
- **T25,** in part. On an unordered stream, an older message from `send_at` no longer ends the wait for a fresh one before it. Such a stream reports a loss up to 50 ms later.
- **K10,** in part. In the simulator, video keeps the 99.9% in fades of 15 and 20 ms again, with little margin. From 1 s after a cut, such fades raise the wire ratio from 2.9 to between 3.6 and 4.1.
- **K6.** A fast stream with a long deadline keeps the 99.9% after a cut, also at its end. A receiver that waits for a message sends its Tally in each tick, and the sender repairs that gap.
- **S24.** A stream with a deadline of over 100 ms and messages of mixed sizes no longer fills a link with repairs after each loss, which made the streams behind it miss. It fills a gap more slowly.
- **S16.** After an outage that is shorter than the deadline, the repairs of a stream of high priority no longer take the whole link.
- **S19,** in part. After a receiver's pause, short bursts of loss are no longer taken for long fades, which cost messages for half a minute.
- **K4, K5.** Video no longer waits behind a transfer of its own priority, nor a light stream behind a heavy one. Light streams of lower priority may take a tenth of a path from a heavy stream's redundancy, and pass no packet of high priority. An upload no longer keeps the repairs of a higher priority from leaving. On overfull paths, light streams keep a fortieth of each path, from a stream of normal priority that loses messages anyway. On lossy paths, transfers that do not fit beside two copies of the video lose more than before.
- **K11.** A nearly silent stream with a short deadline no longer slows video of its own priority on a radio that cannot meet that deadline anyway.
- **S10, S11,** in part. A thin path is kept freer for an urgent stream. An upload no longer uses up the room for a lighter stream's repairs, and a lossy path does not stay first after a fault. If a `budget` allows only one copy, that takes the path that loses least, which may be a slower one.

## Changes

- **An endpoint's file is now by peer.** A `[[peer]]` table states the keys and paths once, with a `role`, a `keep_alive`, and lists of `send` and `receive`
  streams, which have a `priority`. A 0.1 file is refused: see converting it. The key `pass` is gone, and a
  relay's `max_streams` is `max_connections`.
- **The library has a new API**: see the guide. An `Endpoint` gives a `Peer` for each connection, with its streams, events and statistics.
  Builders and `generate_key` need no file. A `Message` is owned and has its age. One queue can take the events of many streams, and no stream needs a
  file descriptor. `recv_async` replaces the module `tokio`. Times are `Duration` and `Instant`, and numbers are `u64`. The modules `config`, `runtime` and `stats` are no longer public.
- **The C library is `libhawser.so.1`**, with the same changes. Its structures start with their `size`, so that they can grow. `hawser_recv` gives an event that
  `hawser_event_free` frees. In the examples, the crane now sends and the console receives.
- A sender is told the numbers of the messages that it had to shed: `Event::Shed`, `HAWSER_SHED`, or a `shed` line.
- `received` now counts every delivered message. `repaired` counts only packets that no path brought, and its metric is `hawser_repaired_packets_total`.
- The metric `hawser_handover_failures_total` is now `hawser_delivery_failures_total`.
- **The wire format is version 3,** so a 0.1 program cannot talk to this one, and its tokens are not valid. From this version on, a difference of versions is named at both sides.
- A centre's connections share **trunks** to the relays, in groups of 32 consecutive ids. A group is on one thread. A relay's limits apply to all its threads together.
- Beside a higher priority, a stream of low priority slows down at the first sign of a queue. A small stream of high priority gets one more repeat beside busier streams.
  It is repeated under every `policy`, and waits behind at most 2 ms of their packets.
- After a cut, a stream with a long deadline resends only what the receiver may lack, and shares the path with the repairs of shorter deadlines.
- After a passing fault, a path with little jitter has its full rate back in about 0.2 s.
- Where the loss is behind a relay, the relay makes the sparse repairs. In long fades a sender sends a sixth less.
- **GStreamer elements**, `hawsersink` and `hawsersrc`. An encoder can follow the target rate, and gets the `share` of it at which frames stay whole.
- `hawser lab network --files DIR` writes the two endpoints' files, for programs that link the library.
- **Hand-over as a command.** A crane lists its `consoles`. `hawser take` and `hawser release`, or the same calls in the library, move all its streams with no file edited.
  One command can take many cranes. A crane knows its controller after a restart or a reload.
  A standby can take over after a configured silence. There is a `controller` event, line and frame, `hawser token` has `--console`, and a fleet's centres have `standby`.
- **A Python package**, with type hints, for blocking programs and for asyncio.
- **Two-way UDP**: with a `two_way` entry at both ends, a reply goes back to the client that sent the request.
- A fleet's inventory has `[[two_way]]`, `[tunnel]` and `delivery`. `hawser init` has `--two-way`.
- A receive stream has the key `delivery`: `"ordered"` as before, `"unordered"`, or a steady latency such as `"50ms"`.
- A sender whose peer has no receive stream of its name writes `stream_refused`.
- One connection carries up to 32 streams in each direction. Priority is strict, and streams of one priority share evenly. A small stream
  with high priority is repeated on every path, whatever its `budget`. Relays recode in both directions.
- An idle connection sends only at its `keep_alive` interval: about 36 datagrams a second in all, where each stream sent 400.
- Each path has a delay-based congestion controller, so a link that carries less than its `rate` no longer collapses.
- A stream's deadline does not change how the paths are judged for other streams, and bulk data cannot fill a queue that makes commands late.
  A short rise in delay, or jitter on a quiet connection, is not taken for congestion.
- A path's `rate` is optional. A stream with a deadline of 250 ms or more is `lean` unless its `policy` says otherwise. Datagrams are sent as ECT(0), and an ECN
  mark beside a queue counts as congestion. The only working path starts with a bounded amount in flight.
- Repairs go only a little beyond a rate that a path has been seen to carry, so they seldom make sources late. Beside a radio that stalls, the steady
  path repeats its own packets. A small high-priority stream is repeated under every `policy` but `copies`, unless it has a `budget`.
- A path that silently drops large packets is reported as `mtu_too_high`, and messages are cut to the size that passes.
- A relay counts a bad token as `wrong_token`, and no longer as `forged`. Replayed packets no longer make it log `wrong_token`.
- An end backs off from a peer that has been silent for half a second, so many dead cranes cost their centre less.
- A receiver spends its work budget by priority, so an upload cannot cost commands. Silent streams cost almost no processor time.
- **A sender is told a target rate**, and the share that its receiver missed: an event in Rust and C, a `target_rate` line, a frame to a gateway's application with
  `feedback = true`, a metric and a column of `hawser status`. The trouble `over_target` and the alert `HawserRemainingPathsTooSlow` say that a stream sends more.
  Scenarios have `adapts` and `rate_share`.
- `hawser check` prints the bytes that a file will cost on each path, and the one line that would make it cheaper.
- Packets that a hop has held back no longer keep a dead epoch alive.
- A receiver with a higher `generation` gets the stream while any of its paths works, and a lower one never takes it back.
- A thin path, a fading fibre or a `budget` no longer makes the quickest path carry less than the whole stream.
  `target_miss` counts with any number of paths.
- A sender no longer leaves honest relays while the receiver is away.
- Scenarios can replay Mahimahi and delay traces, and share a bottleneck among streams and TCP flows: see `radio` in
  the format. `[expect]` has `from_s`, `sender_ratio`, `tcp_share` and `longest_gap_ms`.
- Scenarios have the faults `hold`, `rival` and `lie`, a hop's `real_mtu`, `relay_sharers`, and `stall_ms` and `recovers_fully`
  under `[expect]`: see the guide. After a restart, the shares leave out at most `resume_ms`, or 500 ms.
- Scenarios can give a connection several streams, in both directions: see `[[streams.also]]` in the format. The swarm draws them.
- Scenarios have `shared` hops. `hawser lab` reports sends for each message, and has `--veth` and `--shared-mtu`.
- **`hawser lab host` takes `--host` in place of `--role` and `--index`**, and a host may play any mix of roles. Links cross the real network in
  bundles, stalls are recorded by second, host and pair, and `--cells`, `--hand-over` and `hawser lab bare` are new: see the lab.
- Scenarios can give the ends shared threads whose work takes time: see processor time.
- The swarm draws bulk streams, logs with long deadlines and long silences, and demands that they cost a stream of high priority nothing (`as_if_alone`).
- **An overloaded endpoint keeps some streams whole and pauses the others**, the lowest priority first: see overload. It has the alarms
  `overloaded` and `peer_overloaded`, and the metric `hawser_paused_messages_total`. It never sheds control packets.
- **An overloaded relay keeps some connections whole and refuses the others**, as `overloaded`. An end sends no data to a relay that refuses it.
  `hawser bench relay` reports the packets that were on time and the streams that were whole.
- The simulator is now the crate `hawser-sim`. `hawser sim --swarm` has `--keep`, and `--draw` prints one seed's scenario.
- The report page draws each path's capacity and queueing delay.
- `hawser sim --against-copies N` compares the default policy with plain copies on random networks.
- The dissector splits a GSO run of hop handshake packets, which it showed as malformed or as one.
- One crane can no longer stop or delay the other streams of its thread, at a centre or a relay. Each stream has a work budget
  (drop reason `over_budget`) and a slice of each turn. `hawser bench neighbours` measures it.
- Cranes that die on a relay's or a centre's own link no longer fill its send buffer.
- A relay with `recode = { all = N }` delivers slow streams. It no longer combines symbols that are past their deadline.
- The UDP gateway, the relay, the metrics server and the JSON lines have moved from the crate `hawser` to
  `hawser-daemon`. `Endpoint::open` no longer serves `metrics`; use `hawser_daemon::monitor::Monitor::of_endpoint`.
- The program in the Debian package has no `demo`, `sim`, `lab` or `bench`. A build from source has them.
- `hawser init` writes the new key `same_host`, so that its stream survives a long cut. `hawser check` and `hawser endpoint` warn of a
  stream with no claim about clocks or delays, `hawser fleet` refuses to write one, and a receiver reports `clock_uncertain`.
- **Paths that leave by one interface are a fault**, `shared_interface`, in `check`, the log, `status` and a new alert. Set the new key `shared_interface` where
  that is meant. `status` shows each path's interface and source address.
- A silent path tries a new source port every 2 s. An interface that is made again is used at once. A missing `bind` or `listen` address, or a listening path's
  interface, is an outage of that path and no longer stops the service.
- Faults of the host have names: `no_interface`, `interface_down`, `no_local_address`, `no_route`, `no_routing_rule` and `rp_filter`. `hawser check` warns of them,
  unless it is given `--other-host`. A path that works in one direction is `one_way`, and its link no longer flaps. Keys that have worked are not blamed.
- **`hawser init` and the examples use ports from 7300**, since DDS and ROS 2 have those from 7400. Its metrics are from TCP port 7350, or `--metrics-port`.
- `hawser check` warns of a secret that every user can read or that the service cannot, of a `gateway` on `0.0.0.0`, and of a `target_miss` above 1%.
  It recognises an inventory, and nearly every private key that is given as `public_key`.
- `hawser top` shows each path once on a small screen, and cuts no number. The package has the README's pictures and linked pages.
- **An IP and Ethernet tunnel**: `[tunnel]`, a peer's `allowed`, `hawser init --tunnel` and the unit `hawser-tunnel@`. See its page.
- `scripts/image` makes a container image, and `packaging/kubernetes` runs a pool of relays.
- Peers can share a `listen` port.
- `scripts/package arm64` cross-builds the package.
- A reload no longer waits for a dead peer, and keeps the socket of a `gateway` whose address stays. SIGTERM waits for at most a second.
- Epochs, link changes and alarms have a rate limit in the log, for each stream. The units turn the journal's shared limit off.
- A quiet stream's first message after a step of the wall clock is no longer lost.
- Idle connections no longer shut out `/health` or `hawser drain`, and neither does a local user who poses as the relay.
- Settings that are out of range give `Error::Invalid`. They used to panic a worker.
- A receiver reports `no_listener`, and counts its messages as missed, when nothing listens at its gateway.
- JSON lines have `time` and `level`, and a rate limit. `HAWSER_LOG=debug` adds trace events, in `hawser sim` too.
- In Rust, `Trouble` and `Advice` are now `Fault` and `Diagnosis`, and the enums that may grow are `#[non_exhaustive]`.
- A *pass* is now a *token*: the command is `hawser token`, and the keys are `token` and `tokens_expire`. `hawser pass` and
  `passes_expire` still work, and `hawser init` still names its token files `.pass`.
- Other names now follow QUIC and WireGuard; the glossary has the terms. Update dashboards and scripts:

  | where | was | is |
  | --- | --- | --- |
  | metrics | `hawser_pass_expiry_timestamp_seconds` | `hawser_token_expiry_timestamp_seconds` |
  | | `hawser_path_shut_outs_total`, `hawser_stream_path_shut_outs_total` | `hawser_path_quarantines_total`, `hawser_stream_path_quarantines_total` |
  | labels | `state="shut_out"`, `state="spare"`, `reason="expired_pass"` | `quarantined`, `standby`, `expired_token` |
  | alerts | `HawserPassExpiring`, `HawserRelayShutOut` | `HawserTokenExpiring`, `HawserRelayQuarantined` |
  | obstacles and alarms | `wrong_pass`, `expired_pass`, `no_welcome`, `bad_hello`, `relay_shut_out` | `wrong_token`, `expired_token`, `no_handshake`, `bad_handshake`, `relay_quarantined` |
  | `hawser status --json` | `passes_expire`, `spare_streams`, `shut_outs`, `shut_out` | `tokens_expire`, `standby_streams`, `quarantines`, `quarantined` |
  | Rust | `Notice`, `Event::Notice`, `Span`, `try_notice`, `notice`, `Alarm::RelayShutOut` | `ConnectionEvent`, `Event::Connection`, `TimeDelta`, `try_event`, `event`, `Alarm::RelayQuarantined` |
  | C | `hawser_sender_notice` | `hawser_sender_event` |
  | Wireshark | `Knock`, `Hello`, `hawser.pass.*`, `hawser.standing.*` and others | see the dissector's page |
- **Status, metrics and logs follow connections.** Paths belong to a peer and have two directions, and streams are listed beneath
  their peer. A send stream that the peer does not receive has the new trouble and obstacle `unmatched`.

  | where | was | is |
  | --- | --- | --- |
  | path states | `working`, `silent`, `given_up` | `active`; for sending `suspect`, `probing` or `down`, and for receiving `down` |
  | labels | `role="sender"`, `role="receiver"` | `direction="send"`, `direction="receive"` |
  | | `stream` alone | `peer` and `stream` |
  | | `reason="unknown_stream"` | `reason="unknown_connection"` |
  | metrics | `hawser_stream_path_*`, `hawser_stream_clock_uncertainty_seconds`, `hawser_stream_over_budget_total` | `hawser_peer_path_*`, `hawser_peer_clock_uncertainty_seconds`, `hawser_peer_over_budget_total` |
  | | `hawser_path_streams`, `hawser_relay_streams` | `hawser_path_peers`, `hawser_relay_connections` |
  | | | new: `hawser_peers`, `hawser_peer_up` |
  | series of their own | the worst 32 streams; `?streams=N`, `hawser status --streams N` | the worst 20 peers and their streams; `?peers=N`, `--peers N` |
  | alerts | the annotation `streams` | names `PEER/STREAM`; `HawserRelayQuarantined` has `peers` instead |
  | dashboard | the variable `stream` | `peer` |
  | `hawser status --json` | `streams` | `peers`, each with `link_up`, `idle`, `paths` and `streams`; `connections` counts them |
  | | a stream's `id`, `clock_uncertainty_ms`, `paths`, `messages.over_budget` | its peer's `id`, `clock_uncertainty_ms`, `paths`, `over_budget` |
  | | a stream's or a summary's `role` | `direction`. A peer's `role` is `initiator` or `responder` |
  | | a path's `state` and figures | the same under `send` and `receive` |
  | | a relay's `active_streams`, `standby_streams` | `active_connections`, `standby_connections` |
  | JSON lines | `stream` | `peer` and `stream` |
  | | `streams` in `rerouted`; in `draining` and `drained` | `peers`; `connections`. In `reloaded`, `rerouted` counts peers |
  | | the alarm `receiver_taken` | `peer_taken` |
  | `hawser token --role` | `sender`, `receiver` | `initiator`, `responder`; `--id` is the connection's |
  | Rust | `Frame::stream`, `Diagnosis::of_streams`, `Gateway::add` | `Frame::id`, `Diagnosis::of_peers`, `Gateway::reload` |
- **`hawser fleet` gives each crane one connection**, whose id is the crane's number. In the inventory, a pool has one `rate` in place of each
  stream's `rates`, `id_base` is gone, and `max_streams` is `max_connections`. New keys are `keep_alive`, and a stream's `priority` and `frame_id`.
- `hawser init` names its stream `video`, and its peers `console` and `crane`.
