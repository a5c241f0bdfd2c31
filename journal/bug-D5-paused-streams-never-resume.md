# D5. Paused streams never resume

Status: open

**How it shows.** After one stall of 100 ms, on a thread that otherwise misses nothing, 2 of 12 cranes are still paused 12 s later. A stream of 9,000 messages a second beside 125 quiet cranes stays paused after the load has gone.

**Cause.** `endpoint/overload.rs` works out the room as if all load were proportional to the running streams. With fixed costs there never seems to be any. After a pause for starvation the thread also does not rest, so it always looks full.

**Lead.** After a second with no change, resume one class if the thread is under 80% busy or was never full. A trial of that alone passes these tests and those of `overload`. A connection that really is too costly is then tried once a second.

**Tests,** expected to fail: `one_stall_pauses_no_crane_for_good`, `a_large_stream_resumes_beside_many_quiet_ones`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`.
