# DA9. A crane that moves between two tunnels of one machine gets no route

Status: fixed

**Found by** the outside test of desks (a model).

**How it showed.** Reloads moved a crane between two tunnels in one network, the new one first. Both succeeded, and 100 of 100 datagrams were lost.

**Cause.** The new tunnel's route was refused, since the old one still had its own. That error was dropped, and the route counted as made.

**Fix.** A route within the device's own network is appended, so both exist, and the second takes effect when the first goes. An error in adding a new route is never dropped.

**Cost.** None. A network outside the device's own that another interface has still fails the reload, and the error names it.

**Test.** `a_crane_that_comes_from_another_device_has_its_route_once_that_gives_it_up`, for IPv4 and IPv6.
