# A separate review of the clock's second check, and of the MTU of each hop

It covers 42d52334, and bfbbf155 to 468bd809. It found one wrong answer ([N19](../bugs/fixed/N19-slower-path-confirms-a-pause.md)), one lasting loss ([X9](../bugs/fixed/X9-probes-pass-a-link-that-compresses.md)),
and one regression that a changed test had hidden ([X10](../bugs/fixed/X10-probes-pass-and-symbols-do-not.md)). All runs on real processes were in network namespaces on a busy machine, and were judged from what was sent and received.

## The clocks

Two consoles sent to a crane with ordered, unordered and steady delivery. It had one path or three, with 2% of loss and 1 ms of jitter, and claims of 88% or none. Each run had 32 faults in turn.
Ages are from the kernel's timestamps. Four runs had 171,000 deliveries, and five after the fix had 235,000.

| the manual promises | found |
| --- | --- |
| nothing is silently late after a stall, a cut, a queue, a restart, a reload or a take | holds |
| nor after a hidden pause, also with a longer route, and with an epoch's end 0.2 s later | **122 were, in one run (N19).** None after the fix |
| a quiet link, a cut of one path of three and a forward queue name nothing | holds, and so do stalls of the receiver, and 4 s with no way back |
| nor does a queue, while one way back is clear | holds at 200 ms |
| nor does a clean stop or a reload | holds at either end |
| a crash, a take or a blackout names about the last round trip | 30 to 100 ms of messages. So do a release and a sender's stall of 1.5 s, which the manual now says |
| a queue on every way back names those with less time left | holds, for about a second of messages. A queue of 200 ms then loses all until it drains |

After the fix, 1,500 simulated days each had one hidden pause of 3 to 60 ms, with longer routes on all paths, cuts, jitter and claims of 0 to 100%. Nothing was silently late, with no excuse allowed.

Two things were not in the manual. A second `late` range can cover numbers of the first, and the counter then has them twice. And by reading, a receiver that crashes cannot name what it had not yet checked.

## The MTU

One path carried messages of 8 to 10,000 bytes both ways. Its MTU fell at a router, at the host's own interface and in black holes, down to 512, and rose again.
Five runs of 28,800 messages covered IPv4 and IPv6, each direct and through a relay, and `mtu = 9000`.

| the manual promises | found |
| --- | --- |
| bytes are right, and in order | holds. No process ended, and none grew by over 2 MB. By reading, parts take at most 576 kB in a trunk |
| no IP fragment | no host made or joined one |
| 1,316 bytes take one datagram | holds in all five |
| an MTU that rises is found again | within 15 s |
| a fall costs about 50 ms and the RTT | 55 to 160 ms if both directions fall, with the most at a relay's two hops. The manual is corrected |

With 512 bytes and 5% of loss on both hops, a lone path missed 4 to 7% of messages of up to 4,000 bytes, and 30% with `mtu = 9000` and up to 10,000. A packet is lost with any of its parts.

## The tests that changed

| test | verdict |
| --- | --- |
| `racers`: control packets that an outsider passes on | **Weaker:** its outsider was changed after it failed. The old body is back, as X10 |
| `steady`: frames keep their spacing | **Weaker:** seed 3 missed 30 where 24 are allowed, and the limit became a mean. Each run has its limit again, and that seed is in [K14](../bugs/open/K14-fixes-that-hold-on-most-seeds.md) |
| `mtu`: a narrow path fades at the cut | **Deleted with no replacement.** It has one now, which passes |
| `mtu`: the other waits | Stricter: they demanded shorter symbols, and now demand no miss |
| `pauses`, `clock`: queues on the only way back | Weaker, as [N17](../bugs/limits/N17-false-late.md) proves they must be. The case that names nothing has its whole queue of 20 ms again |
| `clock`: a cut path's bound when another path's queue drains | Weaker: the other path's shortest round trip must now have been seen before. N11's fourth test needs that, and it errs on the safe side |
| `clock`: the rest; N1's and N16's expected failures | As strict, for the new time of 0.8 s and the proved limits. Two went with their mechanism |
| N11's four, T31's, X1's and X2's | Stricter: expected failures became assertions |
| `icmp`: narrow links | They demanded fragments, and now forbid them. That left no test that messages pass a narrow link of the kernel, so `modems` has one now |
| `ecn`, `modems`, `wireshark`, the lying relay | As strict or stricter |

## The scripts of the field reports

They ran on 42d52334, unchanged.

| script | verdict |
| --- | --- |
| W1 to W8 and W10 to W12, 16 scripts | hold |
| W9, a policer | fails, as expected: 1.87% missed |
| V1 to V11, the units under systemd, a closed pipe | hold. V4 shows only that the weight is set, since the machine had no cpu controller |
| stored files of 2b92335 | With that version's own inventory, its five checks of files hold. It then stops, since it runs old ends through a new relay, and the protocol has changed. `stored_files.rs` covers the rest |
