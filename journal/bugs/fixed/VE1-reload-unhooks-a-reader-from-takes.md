# VE1. After a reload, a take no longer ended an attached reader's commands

Status: fixed

Found by the outside test of the fixes of rings (a model).

**How it showed.** A reload changed both peers of a service. At a later take, the program got over 20 of north's commands after south's first.

**Cause.** A peer that a reload replaces is absent for a moment. Since 58e94aa3, another peer's spell in that moment ended its readers' spells and then forgot the readers. The program never saw the peer go, so it never asked again.

**Fix.** A name keeps its readers for as long as they live, whether or not a peer has it. That includes a reader that comes while the peer is absent.

**Cost.** One entry for each absent name that still has a reader.

**Test.** `a_word_follows_a_peer_that_was_absent_while_another_began_a_spell` in `ring/spells.rs`, with a reader that comes at each of four moments.
