# Q19. A run passes beside a broken promise

Status: fixed

Found by the outside test of monitoring (a model).

**How it showed.** With no `[expect]`, a run exited with 0 while its page called the promise of 99.9% broken.

**Cause.** The promises about a cut and a restart were judged only for the page.

**Fix.** Both are demands of each run. A scenario that sets a lower `on_time` waives the first, and the page says so. With one path it is untested.

**Cost.** A scenario whose other paths cannot bear a cut must now say so. The swarm and eight files of the tests, which never demanded a share, have `on_time = 0`.

**Test.** `misses_during_a_cut_fail_the_run_unless_the_scenario_asks_for_less`. It was only run after the fix; the finder's script fails before it, and holds now.
