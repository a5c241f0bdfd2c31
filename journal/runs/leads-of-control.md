# The leads of control and desks

The outside tests of c538f867 left leads with no script, and the analysis by cause made predictions from reading. Those marked *played* were played once, on real processes.

| lead or prediction | outcome |
| --- | --- |
| a release during a take; during a reload | fixed: OB7, LD1 |
| a release undoes a take whose answer was lost | see LD4 and VK1 |
| a shorter `keep_alive`; a loop of crashes | fixed: LD2, LD3 |
| `api.listen` moves to `0.0.0.0` | fixed: OC11 |
| a crane goes on with no lock | fixed: LD5, VK3 |
| `hawsersrc` and the linked library hand over old commands | fixed: E4, B14 |
| a client displaces a desk that is not among its `desks` | played, and it did. Fixed: LD6 |
| a drain or a release acts after its client has hung up on a paused host | played over TLS, connected before and during the pause. Neither acted |
| a pool's new `rate` leaves watchers with no crane | played with desks in the hosts' room. They keep the crane and its video |
| a host's SIGTERM ends no command epoch | played. It ends cleanly |
| an older take displaces the controller's own later take, also after a reload | played. It is `overtaken` |
| a renamed peer loses its trace | played, with both disks and the console's memory gone. The release holds |
| a reload with 0 to 5 descriptors left | played at both ends. The release holds. With none the reload did not succeed, and none failed halfway |
| an old refusal confirms a new assignment | played. It is `unconfirmed` |
| with no stream to the crane, a restart leaves its desk in control | played. The desk becomes a watcher |
| with no stream to the crane, it counts as having answered | played. **It does:** an assignment just after a cut is confirmed. Such a desk has nothing to send, and nor had the former one, so this breaks no promise |
| a desk logs its own SIGTERM as `host_gone` | played. **It does,** and a host logs its own as `crane_gone`. No cause stands for a stop. Open: LD8 |
| closed streams of events keep their places | played. **They do:** after 32 in quick succession, the next gets 503. The server allows half-closed requests, so it notices only when it writes. Fixed: LD7 |

Not played: a disk whose reads hang, 99.9% through two hops, hundreds of desks, overload at a switchboard, moves between threads, and `examples/terminal/run`.

## The random test

The four `desks-orders-` cases held with `--seed` 91001, 91002 and 91003 on a2035389, and with 73011 on a build with patches for LD4, VK1, VH3, LD5 and VK3.
With the program of c538f867 and their own seeds, two of the four broke `release-holds`, `one-spell` or `assignment-ends`. Its rings delivered nothing to the newer library, so the other two could not be judged.

They drive gateways, rings, the API and `hawser drain`. They have no tunnel, linked library or GStreamer, no crane without a list, and no full or damaged disk.
