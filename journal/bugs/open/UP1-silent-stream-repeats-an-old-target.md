# UP1. A silent stream's gateway repeats an old target rate

Status: open

**Found by** the first test of `feedback` on real processes (a model).

**How it showed.** An application sent one datagram, and two of its three relays were then killed. For 30 s its gateway went on telling it that it survives a cut,
although the log had `path_down` for both. An application that kept sending was told the truth after 0.6 s.

**Cause.** After 2 s of silence a stream gets no new target, as `docs/library.md` has said since a4f87b33 or before. The gateway still repeats the last one each second, and nothing in the frame shows its age.

**No attempt.** There was no time to run the simulator's tests on a change to the sender. A fix would update a silent stream's target when a path changes its state.

**A way around.** After a silence, trust only a target that comes once you have sent again, or ask `hawser status`.

**Test.** `a_silent_application_is_not_told_for_ever_that_its_only_path_survives_a_cut` is an expected failure.

[The README](../../../README.md#known-issues) lists it.
