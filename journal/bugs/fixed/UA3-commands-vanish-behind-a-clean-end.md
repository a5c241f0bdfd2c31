# UA3. A desk's commands vanish behind a crane's clean end

Status: fixed

**Found by** the outside test of desks (a model).

**How it showed.** At 100 commands a second, about 40 had no number at the crane after its reload or restart, and 2 to 4 after the host's.

**Cause.** The desk goes on until its control ends, and the host then dropped what waited for the crane.

**Fix.** If the crane's epoch has ended cleanly before the desk's, the host tells it the desk's last number with its next epoch, as for VI3. So a crane keeps its note of such a stream after a clean end too.

**Test.** `a_crane_gets_numbers_for_what_its_desk_has_sent_while_it_restarted`, which fails with the program from before.

**The host's reload or stop** still forgot the commands of one round trip, since what a crane's epoch had carried died with its queue. The board now keeps that, and what it owes is in notes that outlast the process.
`a_crane_gets_numbers_for_the_commands_that_its_hosts_reload_has_dropped`, and `accounts/desks.rs` demands the exact count.
