# A fleet's keys are derived, not stored

**The problem.** One command makes the secrets of some 4,100 hosts, and is run again whenever the port changes. Adding a
crane must change no relay and no other crane, and an operator must be able to see which hosts to deploy to.

**The options.** Only the second was built; the first was set aside on paper.

1. Draw each secret at random and remember it, in a state file or by reading the old output back. That state must be
   backed up after every run and merged between operators, and removing a crane by mistake loses its keys.
2. Derive each secret from one key and a label (`crane 17 0`, `pool fibre 0`). The output is then a pure function of the
   key and the inventory, and the one key is backed up once.

**What follows from deriving.** Anything else that could differ between runs has to be in the inventory too. Passes expire
on a stated date, not a year from now. Ids and ports are a base plus the crane's number, not its place in a list. A fresh
key needs a version number in the label. The hosts to deploy to are simply the files that differ.

A console's key belongs to its crane, not to its centre, so a hand-over changes nothing on the crane, which is the host
that is hardest to reach. The price: a host that gave a crane up still has that key until `key_version` is raised, and
whoever steals `fleet.key` has the whole port.

**Measured**, in single runs on a busy machine. Kestrel's 4,112 files (54 MB on disk) are made, checked and written in 1.2 s. A
centre's host with 250 cranes reads its 500 streams in 34 ms, and one with all 4,000 reads its 8,000 in 0.53 s. That
time counts against the time to resume after a restart, so the example spreads each centre over several hosts.
