# OG6. A desk that changes its crane makes the next one's checked messages late

Status: fixed

Found by the outside check of the direct drive (a model). No release has it.

**How it shows.** A desk that drives directly moves from one watched crane to another. The second's watchers get `late` for up to 150 messages that they had as checked.

**Cause.** The desk named its last copies of the first crane as late, by a correction in the one stream of copies. The host applied that to every crane that the stream was feeding.

**Fix.** The copy's epoch ends when the desk leaves a crane, and no correction reaches back before a stream's first copy.

**Test.** `a_desk_that_comes_from_another_crane_makes_nothing_late_for_this_ones_watchers`.
