# S24. An urgent stream's repairs for a gap starve the video

Status: fixed

**How it showed.** The swarm found it, in seed 1500037383. A stream of high priority has a deadline of 260 ms, and messages of 0 to 1,316 bytes. Video beside it misses 30% with no fault, on a link with room for three copies of both.
At 2b92335 it missed 0.3%.

**The cause.** [K6's repairs for a gap](K6-fast-stream-with-a-long-deadline.md) were counted in packets: the path's repair ratio for each symbol. But the allocation means that ratio as a share of the stream's rate,
and a dense repair is as long as its longest symbol. Here that is about four times the mean. So each loss of the urgent stream filled the link, ahead of the video, for longer than the video's deadline.

**The fix.** The number of these repairs is scaled by the mean size of the gap's symbols over the longest (`schedule/queue.rs`). Symbols of one size get as many as before.

**The tests.** `found/S24-*` both failed before. One is the first case. In the other the video missed 22%, and now 0.1%.

**The cost.** A stream of mixed sizes fills a gap more slowly. In 832 fresh scenarios of the swarm with a deadline of over 100 ms, 130,645 messages miss, against 130,649. 25 runs miss more and 27 fewer; two of each differ by over a tenth and five messages.

**Not changed.** The usual dense repairs are also counted in packets. No failure was traced to that, and the port's video depends on their number.

Source files are under `crates/hawser-proto/src/connection/`, and scenario files under `crates/hawser-sim/tests/`. All figures are from the simulator.

## The attack on real processes

By a black-box test, at 68912aa6. Five runs missed at most 0.01%.
