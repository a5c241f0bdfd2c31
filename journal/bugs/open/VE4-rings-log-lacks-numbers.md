# VE4. A ring's log lacks lost and late numbers around a reload (rest of E10)

Status: open

Found by the outside test of the fixes of desks and rings (a model). The cause is from reading, and the fix is only proposed.

`clients`: `ve4-rings-log-lacks-numbers.py`

- **Promise:** rings.md, "The service logs and counts each number that the program gets as `Lost` or `Late`".
- **Shows:** the program gets 18 lost and 2 late; the log has 9 and 0. 3 of 3; the control holds. 573af263 has 0 and 0.
- **Cause:** `Receiving::name_late` in `ring/outflow.rs` writes no line for an earlier epoch. `Outflow::close` drops the unread numbers; only `journal/decisions/readers.md` admits that.
- **Fix:** a line like `lost_earlier` for late numbers, and one at `close` for the unread ones.

**Test.** [Its script](../../../tests/open-bugs/clients/ve4-rings-log-lacks-numbers.py) is expected to fail.
