# An attack on the draft of version 3

This review was done on paper, before the format was built. Nothing was run. No finding gives a wrong message, or makes a crane obey two consoles
at once. No fix adds a byte to a data packet. A, B and C are consoles. `resume(5)` is an Initiation with that intent and term.

## Trunks and tags

**1. High: two trunks get the same keys.** Neither the cookie nor the trunk secret binds the claims, and step 5 remembers cookies for each holder.
Console 0 opens a trunk. An observer with console 1's token puts its own claims and MAC on that InitialWithCookie, and sends it from console 0's address.
The relay makes a second trunk with the same keys, from packet number 0. Two GCM tags under one nonce let it forge to the 32 connections of the first.
*Fix:* put the claims into the cookie's proof and into the trunk secret.

**2. High: one stolen token can pose as the relay for 32 connections.** Only the token key authenticates `pool key`. The thief sees the Initial, and answers
first with a pool key of its own. The centre attaches its group to the thief, who drops their records, and writes statuses and false Recoded records in an honest relay's name.
*Fix:* put the pool key in the token, and take it out of the CookieReply.

**3. High: an idle console's token gets an honest relay quarantined.** A relay mixes by direction, session tag and stream byte, which are all in the clear.
A has control. Whoever has B's token sends junk Sources with A's session tag, and the relay mixes them with A's. B can also fill the crane's 10 ms queue at the relay.
A console that was removed from the crane's list can do both, on every path, until its tokens expire.
*Fix:* a relay mixes only one console's records, and names it in the Recoded record. The crane drops those that do not name its controller. The crane's
hop report names the controller, and the other consoles share a sixteenth of that hop's rate. Keep hop reports, *carrying* and *wake* for each console.

**4. High: a keyless replay spends a connection's work budget.** The attacker records one datagram to a client, spoils its Sources, and repeats it.
Each copy has a valid trunk tag and goes to the path layer. If that work or those bytes are charged to the connection, it drops true packets on all its paths.
*Fix:* the exception holds only inside the trunk's replay window. Check the path's replay window before any tag. A Source or Repair
that is a duplicate or fails is charged to the trunk's budget for junk, and is never evidence against the crane or the relay.

**5. Medium: the opener's token can block the trunk.** The thief opens a trunk every 5 ms. The centre's cookie is one RTT old, so step 5 always drops it,
and the group loses the path at the next renewal. *Fix:* a client whose attempt fails tries the next with another member as the opener.

**6. Medium: honest consoles evict each other's trunks.** Five consoles open trunks for one group, with the same opener and role. The fifth replaces one, perhaps the controller's, which
opens again and replaces the next. *Fix:* keep the four for each holder. To bound the tag checks, try only the trunks with the datagram's source address, or else the one heard last.
On a path with no relay every token says console 0, so say that the server takes the holder from the key that matched.

**7. Medium: a lost attachment stalls.** Neighbours keep the trunk heard, so the 45 ms rule never fires, and the relay drops the connection's records in silence.
Worse: a token thief copies `instance`, which is in the clear, attaches in a newer trunk and leaves. Step 2 drops the true client's Attach. Its records, from "the trunk
before", keep the thief's attachment alive, so nothing comes back until the renewal.
*Fix:* a client repeats its Attach while that connection's Status is overdue. An attachment is *heard* only in its own trunk, and step 2 applies only if it was heard within 150 ms.
Restate version 2's limits for attachments (token expiry, 5 s, 60 s), which the draft has lost.

**8. Medium: a crane hurts its neighbours with small records.** It sends one datagram of 340 empty records with `alone`, and the relay sends 340 datagrams to the centre's shared socket.
Or it sends a Source of under 8 bytes, for which `covered` is undefined, and the centre drops the whole shared datagram. Failed Attaches are charged to nobody.
*Fix:* charge each record to its token as a whole datagram if it is `alone`, and otherwise as at least 64 bytes. A relay forwards only kinds 4 to 8, in their direction and of their least length.
A bad record costs only itself. A failed Attach ends the reading of Attaches in its datagram. Quarantine and back-off stay with one connection, never with its trunk.

**9. Low: three smaller gaps.** (a) A too-old Source is counted although its stamp is not authenticated, and a stamp is a sign of life. Say that it enters the replay window and
the counters only. (b) 1,024 packet numbers are as little as 16 ms for 32 cranes, so jitter becomes loss. Keep 8,192. (c) WrongVersion answers without a MAC. Limit its rate, and correct security.md.

## The hand-over

**10. High: the rule that raises the term lets the old console keep the crane.** B has control in term 6, and A, which was cut off, still has 5. The crane restarts, and A's `resume(5)` wins
by rule 3. The copy of that Initiation on the slow path is refused, since A is alive, so the term rises to 6. B's `resume(6)` is now not above it. B gets Busy and stands by for good. This needs no attacker.
*Fix:* raise the term only for another console's *resume*, and only while the controller is one that was accepted by rule 1 or 2.

**11. High: terms restart at 0, so an old term beats a newer command.** A has term 9 and is cut off. The crane restarts, and C takes it in term 1. It restarts again, and C resumes by rule 3.
Days later A's link heals, and its `resume(9)` takes the moving crane by rule 4.
*Fix:* under rules 1 and 2 and on a release, the new term is the greater of term + 1 and the crane's wall clock in seconds. It is fixed when the offer is made. State that this trusts that clock.
Terms must also saturate: today one `resume(2³² − 1)` wraps the term.

**12. High: a held *take* works hours later.** B is commanded to take, and gets a Response. An outage loses its Control packets, but a relay records one. B reports failure.
Later the relay replays the Initiation. The seed and the term have not changed, so the crane makes the same offer with the same keys, and the recorded Control confirms it. A is thrown out.
*Fix:* an offer's keys never come back after it expires: derive the ephemeral key from a seed that is also replaced then. Let a *take*'s offer last 1 s, and have the console report
failure only after that.

**13. High: a Response is not control, and a Busy may be old.** B and C both take in term 5, and both get a Response for term 6. C confirms first. B tells its operator that it
has the crane, and resumes with a term that it never had. Also, a standby repeats one Initiation, so a held Busy with its id can follow the Response and end the new session.
And a console that changes `intent` or `term` but keeps its ephemeral key reuses Noise's key and nonce, since the prologue changes only the associated data.
*Fix:* a console has control, and its term, only from the first Control packet of the crane. Any change in the first 17 bytes needs a new ephemeral key. An id is dead once a Response to it was accepted.

**14. Medium: two consoles stall each other.** The crane keeps one offer, and one answer in 10 ms, for each path. After its restart A and B both resume every tick, and each
Initiation replaces the other's offer before its confirmation arrives. *Fix:* keep offers, answer limits and the highest generation for each console.

**15. Medium: a console that released takes the crane back.** A releases and stands by. The crane restarts, forgets the release, and gives A control by rule 2. Also, the controller's
Initiations are "handled as in version 2" whatever their intent, so even a *watch* gets a Response.
*Fix:* a *watch* always gets Busy. A console that has released sends *watch*, until a Busy names another controller.

**16. Medium: after a restart the quickest console wins, not the last one.** B has control. The crane restarts. The stale A, or a primary that has just started with `resume(0)`, is nearer, and
drives the crane until B's handshake ends. *Fix:* with several consoles listed, a crane answers no *resume* in its first 100 ms, and until 300 ms only the highest term that it has heard.
It sends the others no Busy meanwhile. If B is unreachable, A still wins. Only a disk can mend that, so security.md must say it.

**17. Medium: the crane's own outage causes a takeover.** The crane is cut off or paused for longer than the configured time, while A never pauses. When it returns, the standby's route recovers first, and rule 2
accepts it. *Fix:* count the controller's silence only while the crane is hearing that standby, and for an idle controller only after it has been called.

**18. Low: a *take* does not stay with the state that it was given in.** B and C are commanded in term 5. B wins. C's first Busy says 6, so C takes the crane from B.
*Fix:* C adopts that Busy's term only if it names the controller that C last knew, or if C knew none. Otherwise the command fails.

## Attacked and found sound

- A keyless attacker cannot alter what a relay mixes, nor a Recoded record, so it cannot get an honest relay blamed. It cannot move, cut, add or relabel a record.
- A spoiled Source fails its symbol's 128-bit tag before it has any effect. A racing copy does not suppress the true one.
- Path nonces differ by packet number and kind. The stream number in the tag stops a replay into a later epoch with the same stream byte.
- A replayed InitialWithCookie of the same holder does not reuse keys, also after a relay restarts. An Attach's proof is useless in another trunk.
- A crane cannot attach, address or read a neighbour in its group. A passive thief of the opener's token does not learn the trunk's keys.
- There is no amplification to an unproved address: 77 bytes answer 83, and 22 answer at least 48. WrongVersion cannot loop or end a trunk.
- A relay that relabels `console` only cuts its own path, if the crane names a console by the key that matched. Refuse a list with one key twice.
- The crane has one session, and checks the rules again at key confirmation. So it never takes commands from two consoles, or sends its video to another.

## What was done

| finding | what was done |
| --- | --- |
| 1 | The claims are in the cookie's proof and in the trunk secret. |
| 2 | The pool key is in the token. Tokens grew to 85 bytes, and must be issued again. |
| 3 | A relay has a recoding buffer for each console, and names the console in a Recoded record. The crane drops those that do not name its controller, and names the controller in its hop report. Each other console gets a sixteenth of the rate. *Carrying* and *wake* stay for the whole connection. |
| 4 | The exception holds only inside the trunk's replay window. The path's window is checked before any tag, and a packet that fails is not charged to the work budget. Its time on the thread still counts against the connection's slice. |
| 5 | A connection whose opening got no answer leaves the next Initial to the others of its trunk. Openings are 10 ms apart. |
| 6 | A server keeps four trunks for each holder, and tries only those with the datagram's address, or else the one heard last. |
| 7 | A client repeats its Attach while its Status is overdue. An attachment is heard only in its own trunk. The limits are specified again. |
| 8 | Every record counts as a datagram of its own against its token's rate. A relay checks kind, direction and least length. A failed Attach is charged to the trunk's opener, and does not end the reading. |
| 9 | All three as proposed. |
| 10, 11, 13, 14, 15, 17 | As proposed. See [hand-over](../decisions/handover.md). |
| 12 | A *take*'s offer lasts 1 s, and the seed is replaced 500 ms after it. Replacing it only when an offer expires was not enough, since a replay can push an offer out before that. |
| 16 | As proposed. If the crane's links come up late, the times count from the first *resume*. |
| 18 | As proposed. A Busy that names no controller does not fail the command either. |

The review called it sound that a keyless attacker cannot cut a record. That was wrong, and was found while the specification was written from the code. Towards a
client, the tag leaves out most of each Source. The bytes that it does cover could be sent as a datagram of their own, with the same valid tag. Its Source looked cut short,
so the records after it were not read, and the true datagram then came as a duplicate. A datagram with a record that is cut short is now dropped.
