# D6. An overloaded receiver keeps no stream whole

Status: open

**How it shows.** With half of its core, 0 of 14 streams are whole from 3 to 7 s, with 52 alarms.

**Cause.** `endpoint/overload.rs` resumes more after 175 ms, but a resumed stream's cost goes on rising for 300 to 600 ms. So the thread falls behind again, every 0.8 s.

**Lead.** After one such relapse, wait 400 ms. In a trial 5 streams were whole. It works only together with the fix of D1, and the trial fix of K2 undoes it.

**Test,** expected to fail: `a_receiver_with_half_of_its_core_keeps_some_streams_whole`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`.
