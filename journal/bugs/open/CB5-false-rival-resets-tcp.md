# CB5. A false `peer_taken` resets a tunnel's TCP connections (caused by G1's fix, with M3)

Status: open

Found by the outside test of clients and connectors (a model). The cause is from reading, and the fix is only proposed.

- **Folder, script.** `connectors`, `cb5-false-rival-resets-tcp.py`.
- **Promise.** P165, P45.
- **How it shows.** The console is killed and started, and its path fails for 4 s just afterwards. There is no rival and no change of control. The next write is reset.
- **Cause.** `tunnel/adapter.rs`, `handle_event`, calls `Guard::note_rival` at `Alarm::PeerTaken`, which M3 raises falsely: the refusal was for the console's own dead predecessor.
- **Fix.** Mend M3: raise the alarm only for a refusal that has arrived a second or more after the first.

**Test.** [Its script](../../../tests/open-bugs/connectors/cb5-false-rival-resets-tcp.py) is expected to fail.
