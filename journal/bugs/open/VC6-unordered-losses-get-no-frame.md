# VC6. Losses of an unordered stream get no frame after a long stall (rest of G9 and T20)

Status: open

Found by the outside test of the fixes of readers and sockets (a model). The cause is from reading, and the fix is only proposed.

- **Promise:** P12, P17, and the new sentence of gateways.md: a number that never comes was dropped on its way to *another* host.
- **Shows:** a framed unordered stream on a path that reorders; the reader on loopback stalls for over 1,024 runs of losses. Up to 5,308 of 14,000 numbers have no frame, and the epoch ends clean. One stall showed it in 3 of 9 runs, since the merged range must have a gap; so the script stalls eight times. The control (no reordering) holds. By reading, c538f867 gave no frame for any overflow.
- **Cause:** beyond 1,024 records `Backlog::push_overflow` merges losses into a range with gaps, which `udp/frame.rs` `Body::of` drops.
- **Fix:** keep an epoch's waiting losses in the ledger as a set of ranges that join in any order.

**Test.** [Its script](../../../tests/open-bugs/connectors/vc6-unordered-losses-get-no-frame.py) is expected to fail.
