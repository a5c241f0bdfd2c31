# YO2 and YO3. The dry run hides edits that desks notice

Status: fixed

Found by the outside test of the operator's tools (a model). No release had them.

**How it showed.** `hawser fleet --dry-run` named no loss of control once all desks had `route = "direct"`, although some still drove through a host. It said that no desk would notice a new `delivery` or a watcher's new `may`, and the desks lost their cranes.

**Cause.** It took the inventory's route for that of the running drives. It did not list a desk's own streams, and knew only a demotion.

**Fix.** It lists all three. [XU2](XU2-a-desks-reload-drops-its-crane.md) lets a desk keep its crane through a new `delivery`.

**Cost.** A fleet with only direct drives also gets the line about drives through a host. A watcher still loses its crane with a new `may`, which the manual now says.

**Test.** `a_dry_run_hides_nothing_that_a_desk_would_notice`.
