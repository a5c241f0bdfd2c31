# XS5. A reload of many cranes stalls the others, and gives cranes to the standby

Status: open

Found by the outside test of limits (a model), on real processes. It costs time, and no wrong answer.

**How it shows.** A host of 1,000 cranes on half a core reloaded 500. The others had no command for 0.85 s, and the standby got about 300.

**Cause,** from reading. A reload closes all of a worker's peers in one call, and then starts them one by one. A crane whose turn comes late has no controller for longer than `takeover_after`.

**Not tried.** Slices of that call alone would lengthen each crane's absence. Batches that close and start in turn would mend it. But old and new peers then run side by side, and two cranes may have swapped a port or a `frame_id`.
Each batch with a dead crane also takes a second, while a later batch's revoked key goes on working. It needs a plan of which peers must go together.

**Remedy.** Reload few cranes at a time, or remove `takeover_after` meanwhile.

[Its script](../../../tests/open-bugs/scale/xs5-a-reload-of-many-cranes-stalls-the-others.py) is expected to fail.
