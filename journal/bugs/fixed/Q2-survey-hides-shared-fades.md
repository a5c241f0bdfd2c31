# Q2. A survey hides shared fades among runs of losses

Status: fixed

Found by the outside test of monitoring (a model).

**How it showed.** Two radios lost 2% in runs of 20, and faded together for 80 ms in every 5.3 s. The survey foretold 0.02% and said FITS. Real traffic missed 1.1%.

**Cause.** If a link's losses were mostly runs, all of up to eight times the median left the trace, and were replayed as independent.

**Fix.** A loss stays in the trace unless losses of about its length are shown to be runs. It also stays if it meets another link's loss in a way that splits no pair of probes. That keeps a single link's worst fades too.

**Cost.** The few longest runs, and some that meet by chance, are replayed as fades.

**Tests.** `shared_fades_are_found_among_runs_of_any_length` and `one_links_only_fade_is_kept_among_its_runs` failed before the fix. `runs_that_meet_by_chance_are_no_shared_fades` guards the other side. The finder's script holds.
