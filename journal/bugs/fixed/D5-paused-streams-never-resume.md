# D5. Paused streams never resume

Status: fixed

**How it showed** (at 2b92335). After one stall of 100 ms, on a thread that otherwise misses nothing, 2 of 12 cranes are still paused 12 s later. A stream of 9,000 messages a second beside 125 quiet cranes stays paused after the load has gone.

**Cause.** `endpoint/overload.rs` works out the room as if all load were proportional to the running streams. With fixed costs there never seems to be any. After a pause for starvation the thread also does not rest, so it always looks full.

**Fix.** After a second with no change, a thread that is not behind resumes the smallest class of the highest paused priority, whatever its figures say. If it then has to pause again, the wait doubles, up to 8 s.
A full thread that is over 80% busy waits 8 s at once. So no figure can keep a stream paused for good.

**Tests.** `a_large_stream_resumes_beside_many_quiet_ones` fails without it, with 37% missed. `one_stall_costs_no_crane_its_video_for_good` failed before, but since [D1](../open/D1-deferred-connection-never-catches-up.md) that stall pauses nothing.
No test covers the doubling, or the try after 8 s. The first case was these two tests.

**Cost.** A stream that really does not fit is tried every 8 s, and can delay the others for a moment then.

**Left.** A class that never fits keeps the lower priorities paused. Nothing resumes while the standing wait stays over 10 ms, whatever its cause.

Source files are under `crates/hawser-proto/src/`. Figures are from the simulator, unless they say otherwise.

## The attack

The doubling and the try after 8 s now have tests in `endpoint/overload.rs`, and both fail without the doubling.
In the runs of `overload-sending` that missed most after the peak, the misses came seconds after the streams had resumed, with no new alarm. So the limit of 10 ms does not seem to be their cause. A wait that stays over 10 ms for good was not played.
