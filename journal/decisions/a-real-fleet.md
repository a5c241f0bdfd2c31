# A real fleet: own keys, rotation, revocation and size

**The problem.** An integrator found that every private key was copied about, and that a new key cut a crane off for 0.4 to 3.4 s. To revoke one crane's tokens rewrote every host.
All cranes had to be alike, and nothing showed who ran an old file. This follows [the derived keys](fleet-keys.md). Unless it has figures, an option was set aside on paper.

## Keys

1. *Seal the derived keys to a key of the host's.* Rotation is then trivial, but changes nothing that the peers check, and `fleet.key` still is the whole port.
2. *Let the rotating end try both keys.* That needs two deployments. But an initiator cannot tell a wrong key from a loss, so each handshake would be slower or twice as large.
3. **Each end uses one key, and the responder accepts every pair of two.** It needs three deployments, as a pool's secret does, and no new byte on the wire. A forged initiation costs up to four MACs in place of one.

A session no longer depends on the static keys, so a reload keeps it if each end keeps one of its keys. The price is that a rotation does not throw out a thief who has the session.
To end it at the third step would be an outage, and to prove the new key within it would need a new frame. A host's two keys are stolen together, so a theft needs a third anyway, and that ends the session.

On the small terminal, all 18 endpoints went from derived keys to their own, with 54 reloads in random order within each step. No epoch ended, no controller changed, and all 3,000 commands arrived.

**What I had overlooked.** The tunnel knew a peer by its first key, so it would have dropped every packet from the second step on. A direct path's token follows from the keys too, and must be issued again.

## Revocation

A crane's successor has the same id, so a relay must tell two tokens with equal claims apart, and stored tokens must stay valid.

1. *A new claim* changes the format of every token.
2. *A version in the token's key* makes the new token useless at a relay that has its old file.
3. *All that expire by a date* needs the operator to know the date in the stolen file, and fails silently if that is wrong.
4. **The seconds after midnight of the expiry.** A fleet's tokens have always had zero there. An old relay accepts the new token, and a later `tokens_expire` changes nothing.

A revoked desk reported `link_down` 0.3 s after its relays' reload.

## Size

Each crane's file repeats the lists of relays. They were copied, checked with a quadratic search and serialised for each crane, and all the old and new texts were kept.
Now each list is checked and written once, and only hashes are kept. A file that differs is made a second time when it is written, so a refusal still writes nothing.

| cranes, relays, files | run | before | after, on four threads |
| --- | --- | --- | --- |
| 4,000 with spares, 96 | first | 5.2 s, 80 MiB | 1.8 s, 51 MiB |
| 40,000, 960, 2.4 GB | first | 182 s, 2.3 GiB | 18 s, 86 MiB |
| | nothing changes | stopped at 94 s and 4.1 GiB | 15 s, 91 MiB |
| | new tokens for all | | 36 s, 97 MiB |

These are single runs on a busy machine, and the later program had its assertions on. The earlier figures for 40,000 are from another day, and an inventory of the same size.
At 4,000 the threads give all the gain, since the processor time stays at 5 s. At 40,000 it falls to 29 s. What memory remains grows with the number of hosts and the largest file.
The 4,118 files of the example are the same, byte for byte.

## Models and status

A model says how it differs, with `with` and `without`. With whole lists, a fourth camera on four cranes would have needed a model for all the others too.
A service tells the hash of the text that it has in force, and not of the file on its disk, so a reload that was refused or forgotten shows as `old`.
