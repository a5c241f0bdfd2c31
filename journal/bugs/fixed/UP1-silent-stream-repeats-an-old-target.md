# UP1. A silent stream's gateway repeats an old target rate

Status: fixed

**Found by** the first test of `feedback` on real processes (a model).

**How it showed.** An application sent one datagram, and two of its three relays were then killed. For 30 s its gateway went on telling it that it survives a cut,
although the log had `path_down` for both. An application that kept sending was told the truth after 0.6 s.

**Cause.** After 2 s of silence a stream gets no new target, as `docs/library.md` has said since a4f87b33 or before. The gateway still repeats the last one each second, and nothing in the frame shows its age.

**Fix.** A stream keeps the paths of its last update. When a path has failed for 500 ms, or is back, each idle stream gets its last target again, reduced to the paths that are left: the rate, the largest burst and whether it survives a cut.
A first draft only withdrew "survives a cut", for one stream in each tick, and until the next message. That left the rate too high, and took many keep-alives with many streams.

**What is left.** An idle stream's target never rises above its last one, since nothing tests a path that was down then.

**Tests.** `the_target_of_a_silent_stream_follows_its_paths` and `a_silent_application_is_not_told_for_ever_that_its_only_path_survives_a_cut`. Both failed before.
