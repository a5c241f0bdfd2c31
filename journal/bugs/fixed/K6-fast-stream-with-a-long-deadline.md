# K6. A fast stream with a long deadline misses 0.8% after a cut

Status: fixed

**How it shows.** 41 Mbit/s with a deadline of 2 s, on radios of 70 together, miss 0.8%. 31 Mbit/s with 500 ms, beside light video, miss 0.16%.

**Cause.** A dense repair covers only the newest 256 symbols. A symbol that those did not save was lost, however much time it had left. That happened whenever no repair left for a while:
- Each time that 5G was suspect for a moment, the microwave queued all unsettled symbols as sources, and had no room for them.
- Sources queued after a cut.
- The stream fell silent, since only new symbols earn repairs.

**Fix.** A receiver that has waited 40 ms for one message answers each Mark with a Tally (`stream/tally.rs`). If that message should have come, each active path sends repairs for the symbols around it (`schedule/gap.rs`).
They double a steady stream's repairs, and stop 50 ms after the last such tally. And a path with no room for a whole copy resends no window of over 200 ms (`schedule/queue.rs`).
Symbols still leave the window only at their deadline. Nothing changes with a deadline of up to 100 ms.

**Tests.** `found/k6-*`, `reported/transfer-falls-silent.toml`, and those in `schedule/gap.rs`.

**The first case** (`run k6`) misses nothing in both files. In 40 random mixes of video and a transfer that fits, with K5's fix too, the transfer misses 0.007% on average, against 0.195%.
One mix is over 0.1%, against 13: 0.27% with a deadline of 500 ms in fades of 10 ms, which was 0.08%. These mixes were also used to choose the design.

**Cost.** The wire ratio of those mixes is 2.32, as before. The protocol changes in when a Tally is sent and what it causes, and no format does. A receiver of an earlier build gets fewer such repairs.

**Tried.** Repairs that leave late covered the symbols that had earned them, with no feedback. That missed 0.040%, and added nothing beside the tally.
A first form took a tally that had not grown for 50 ms for a gap. Tallies come every 250 ms, so most of its repairs were wasted.

## The attack

A separate review covered the fix. A receiver could name the first message of one burst until its deadline, which may be a minute. It then drew hundreds of repairs for each symbol, held only by the path's rate.
Now a path sends at most one such repair for each symbol. Test: `a_receiver_that_always_waits_gets_one_repair_for_each_symbol`. No hostile receiver was played from end to end.

The brief says that the window closes on a deadline and not on feedback. That still holds, and a deadline of up to 100 ms uses no such feedback. But a tally now says *where* repairs go, which it did not before.

Source files are under `crates/hawser-proto/src/connection/`, and scenario files under `crates/hawser-sim/tests/`. Figures are from the simulator, unless they say otherwise.
