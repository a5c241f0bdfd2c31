# R2. A reload that replaces a peer mixes the old epoch with the new

Status: fixed

**How it showed.** A crane's peer got another `id`. The application then got the commands of both consoles by turns, up to 154 of the old one after the
new epoch's frame (`reload_mixes_epochs.py`).

**The cause.** A leaving peer's receive streams stayed open while its send streams closed, and the new peer waited only if it had the same id.

**The fix** is one rule, in `runtime/outputs.rs`: an output has one owner at a time. An output is what an application knows events by: a connection's id, a
peer's name, a stream's name, or a receive gateway's address. Whatever takes an output starts when all that is closing there has ended. A stream that
keeps its gateway waits only for its own predecessor, so the peers that share a framed gateway do not wait for each other.

The library had the same fault one step later. Its queue serves streams in turn, so a slow reader got the unread events of the old stream among those of the new.
A closed stream now keeps its turn until it is empty.

**A4.** The trial patch listed cases. With the trial patch of [R3](R3-closing-receiver-drops-messages.md), a gateway that went to another stream or to another peer was mixed
again. The second stayed after a follow-up, which took the `frame_id` for part of the output. Here the address alone is the output.

**The tests,** in `program/succession.rs`: `a_peer_that_takes_anothers_name_or_gateway_starts_when_that_one_has_ended` showed the mixing before the fix. The two tests
`a_gateway_that_moves_...` are A4's cases; all three fail if the rule leaves gateways out. In `connections.rs`:
`a_slow_reader_gets_all_of_a_replaced_stream_before_anything_of_its_successor`, and `closing_the_old_handle_after_a_reload_leaves_the_new_stream_alone`, which guards against the follow-up's fault.

**The first cases again.** `reload_mixes_epochs.py`, also with `steady`, and `reloads.py renamed` and `moved`: no old command follows.

**The cost.** A successor starts one round trip later, or when the wait of R3 ends. A new peer waits with all its streams if one of them takes a gateway.
Two loopback addresses with one port count as one output. Two other addresses of one host do not.

## The attack

**Found and fixed.** An application that listens on all addresses got two epochs at once when the gateway went from `127.0.0.1` to another address of the host. Every address
that the host can bind now counts as one. Test: `two_addresses_of_this_host_are_one_gateway`, which showed the mixing before.

A stream that keeps a shared gateway, and so does not wait for other peers, now has a test in `outputs.rs`. The random reloads on real processes held with other seeds, before and after these changes.

**Read, and left.** A hand-over ends the session, and so every closing stream, before the new console is heard; that was not run.
Two addresses of one *other* host cannot be known to be one.

**A third review** read the rule for the addresses of this host, and found no fault. Where any address can be bound, it only makes a successor wait that need not.

## A `close` that races `add_peer`

In the library, one thread could add a peer while another still waited in `close` for one of the same name, and the new peer ran before the old epoch had ended. A fourth review proved it.
By reading, the same held for streams and for `set_peers`. And a handle checked that it still had its name and then used that name, so a second `close` could close the successor.

**Fix.** `endpoint/changing.rs`. A change waits for the earlier ones that concern the same peer or stream, and a reload for all. Other names do not wait.

**Test.** `what_takes_the_name_of_one_that_another_thread_is_closing_starts_when_that_has_ended`, for a peer and for a stream. Each half fails without its lock. No test plays the race of two `close` calls.

**Cost.** Such a call waits as long as the `close` does.

**A separate review** read this for deadlocks. Each change waits only for earlier ones, and `origin` is never locked inside one. No fault was found, and nothing was run.
