# TB4. A new player draws no keyframe

Status: open

**Found by** the fourth outside test of clients and connectors (a model).

**How it showed.** 0 of 3 new players drew one, if each opened the port before the last had closed it, or joined a group.

**Cause.** Only a message that found no socket made a listener new.

**Fix of a part.** So does another socket at the port. It cost nothing.

**Test.** `a_player_that_replaces_another_has_the_camera_asked_from_the_address_that_it_calls`, which failed before the fixes of TB3, TB4 and TB6.

**Still open.** A player that joins a group waits for the camera's next keyframe. The kernel shows a group's sockets only in a dump of all, which a worker should not wait for. That was not tried. Its script is expected to fail.
