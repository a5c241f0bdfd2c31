# VD2. Two rotations that overlap end an honest session

Status: open

Found by the outside test of the fixes of control (a model). The cause is from reading, and the fix is only proposed.

`control`

- **Script.** `vd2-overlapping-rotations-end-the-session.py`
- **Promise.** P139: a key's rotation ends no epoch.
- **Shows.** One end's key is rotated, and the other's follows one step behind. Each edit reaches both hosts. At the last edit the epoch ends, with a gap of about 0.2 s. All four orders show it. In the control both keys move in step.
- **Cause.** `connection/commands.rs` (88d0637f). `keep_session_only_with` sets `agreement.pair` to the pair that the *peer* has proved. At the end that reloads second this is its own preferred pair, so `key_proof` sends nothing more. The other end's `agreement.pair` is the intermediate pair, and it never gets a proof of the final one.
- **Fix.** Decide whether to send a proof by what the peer holds, not by `agreement.pair`: for example send it whenever this end lists any second key, or the two differ.
- **How often.** 4 of 4, and once through `hawser fleet`, which accepts these edits (a host in `[keys]`, a crane by `key_version`).
- **c538f867** holds, so this is a regression.

**Test.** [Its script](../../../tests/open-bugs/control/vd2-overlapping-rotations-end-the-session.py) is expected to fail.
