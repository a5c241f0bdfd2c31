# TB4. A new player draws no keyframe

Status: fixed

**Found by** the fourth outside test of clients and connectors (a model).

**How it showed.** 0 of 3 new players drew one, if each opened the port before the last had closed it, or joined a group.

**Cause.** Only a message that found no socket made a listener new.

**Fix.** So does another socket at the port. It cost nothing.

**Test.** `a_player_that_replaces_another_has_the_camera_asked_from_the_address_that_it_calls`, which failed before the fixes of TB3, TB4 and TB6.

**A group.** Another thread reads how many sockets of the host have joined it, five times a second while RTP flows. A rise is a new player.
A list of the port's sockets was dropped on paper: it does not show their groups, so one player would draw keyframes from all cameras with that port.

**Cost and limits.** A worker with such a gateway starts five short threads a second. It does not see a player that joins within 200 ms of another's leaving, or one that listens to a broadcast.

**Test.** `each_player_that_joins_the_gateways_group_has_the_camera_asked` demands one request for each of three players in turn. The finder's script has 3 of 3.
