# UA3. A desk's commands vanish behind a crane's clean end

Status: fixed for the crane's reload or restart, and open for the host's

**Found by** the outside test of desks (a model).

**How it showed.** At 100 commands a second, about 40 had no number at the crane after its reload or restart, and 2 to 4 after the host's.

**Cause.** The desk goes on until its control ends, and the host then dropped what waited for the crane.

**Fix.** If the crane's epoch has ended cleanly before the desk's, the host tells it the desk's last number with its next epoch, as for VI3. So a crane keeps its note of such a stream after a clean end too.

**Test.** `a_crane_gets_numbers_for_what_its_desk_has_sent_while_it_restarted`, which fails with the program from before.

**Still open.** A host that closes its stream to the crane forgets the commands of one round trip to the desk. It would have to end control first, and wait for the desk's end. There was no time. `tests/open-bugs/run ua3` is expected to fail.
