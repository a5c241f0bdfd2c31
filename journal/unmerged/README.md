# Fixes that are not merged

None has had a full run of the tests, so their bugs count as open. Apply each with `git am -3`, and then delete it and its bugs' scripts, open files and known issues.
The first four have their tests, manual and journal files, and their finders' scripts held. No outside test has tried to break them.

| patch | bugs | before it is merged | upgrade steps for the changelog |
| --- | --- | --- | --- |
| `control` | I1, I2, I3, I7, I11, I15, B3, B10, J1, GD1 | Two tests of drains now demand exit code 3, and need a second reader. GD1 is mended only from Linux 6.16, and I7 not for a console that restarts | A drain exits with 3 if only unheard cranes are left. Number the consoles before removing one. Take a released desk first |
| `gateways` | G1, G2, G6, G8, G17, Y2, Y6, GD6 | G2 adds a `sock_diag` query to each local send, which is not measured. G9 holds too, but has no test | TCP is reset once where a generation is above 0. A loopback gateway needs a real socket. Frames of kind 9 can repeat |
| `desks` | B1, B2, B4, RS4, RG1, Y1, Y3, M7 | It conflicts in `runtime/peer.rs` and `runtime/stream.rs`. The simulator's tests never finished with it. B6 holds too | Own units need `WatchdogSec=1h` and systemd 243. M7 needs new relays |
| `survey` | OA2, OA7, OA8, OA9, OA11 | Its unit tests were never compiled, nor was clippy run. The tests of OA7 and OA8 were not seen to fail | Upgrade the listener first |
| `api` | DA1, DA3, DA5, DA9, DA10, DA11, DA13 | **Unfinished: 15 tests fail,** whatever its journal files say. `sources` in `tunnel/routes.rs` must leave IPv6 routes alone. DA11 remains at the Unix socket, and DA3's test has a clash of ports | Upgrade hosts before `hawser desk` |

For OA3, letting the paths send their bursts in turn took false fades from 181 ms to 1 ms in virtual time. Shares were still up to 1.8 times the fair one, so that attempt was dropped.
