# N6. A stranger keeps an end on a dead NAT entry

Status: fixed

**How it showed.** With one byte a second from a stranger, an end did not leave a dead source port in 12 s. Without, it takes 2 s.

**The cause.** The sockets judged by source addresses. A datagram from an unknown one might be the answer of a server with several addresses, so it stopped all moves.
One with the relay's address forged counted as that relay's answer.

**The fix.** The protocol tells the sockets of each new and authentic datagram, and of the server that it is from: `Driver::note_answer`. Nothing else counts. So each relay is judged alone, also while another answers.

**The tests.** `a_path_leaves_a_dead_port_although_a_stranger_sends_to_it` fails without the fix. `junk_keeps_no_flow_on_its_port_while_another_is_answered` has the second relay and the forged address.

**The first case.** In `host.py dead_entry stranger` the last miss is 2.0 s after the entry died.

**The cost.** A table look-up for each datagram, in place of one for each run. An end that gets only cookies or WrongVersion now tries a new port every 2 s, as it does for silence.

## The attack

A separate review covered the change, ran nothing new, and found no fault. A replayed datagram does not count as an answer, and a flow is named by the address that is called, so a scope or a second address does no harm.
