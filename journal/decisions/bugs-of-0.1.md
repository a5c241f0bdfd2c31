# The protocol bugs of 0.1, and the rule that replaced each

Each was reported with a reproduction, which is now a test: `crates/hawser-sim/tests/reported/`, or a test on real processes. The bugs in
[isolation](isolation.md), [clock claims](clock-claims.md) and [the tests](test-isolation.md) have their own entries.

| symptom | cause | the rule now | rejected |
| --- | --- | --- | --- |
| A hop that released old packets slowly kept a dead epoch alive for 20 s. | Any new, authentic packet was a sign of life. | A packet is dated by its own timestamp, against the quickest that the peer has sent. | A limit on one-way delay needs a clock bound, which is wide just when a path is slow. |
| An old console kept the video after a hand-over. | Only relays compared the generations of receivers. | The handshake response has a generation. A failing path carries an initiation, so that a new peer behind it can answer. | |
| A thin path made a perfect one shed messages. | Only trusted paths admitted a message, and late reports made the good path untrusted. | Any path that is not down admits. An active one is only preferred. | |
| A budget, or a fading fibre, took the sources off the quickest path. | Paths were filled in proportion to their rates first. | Whole copies come first, quickest path first. A budget cuts the last copy. Only what is left is spread in proportion. | |
| Pools left honest relays while the receiver was away. | A relay was blamed whenever its path failed. | It is blamed if another path works, or if it goes on claiming that the peer is present. | |
| A path with a smaller MTU lost all large packets, silently. | Nothing measured it. | Reports name the largest packet of each 4 ms. If large ones keep failing, padded control packets search for the size (RFC 8899). | Probing from the start costs every correctly configured path. |
| On very thin paths, losses were reported late. | One full packet delays the next mark by 250 ms. | A stream with a long deadline repeats up to four earlier marks. | |

**One dated packet was not enough.** If the peer's clock jumps back, all its packets look stale for ever. So a packet that answers
something recent from this end resets the reference: it cannot be older than what it answers.

**The sender was rebuilt for these fixes.** Its
five stages in [the architecture](../../docs/architecture.md#how-a-report-travels) each have one job, and the allocation is a pure function.
