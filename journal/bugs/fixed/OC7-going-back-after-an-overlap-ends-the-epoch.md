# OC7. A rotation that went back after an overlap ended the epoch

Status: fixed

Found by the third outside test of the operator's tools (a model).

**How it showed.** Two rotations overlapped, and one then went back. When its new key was dropped, both epochs ended.

**Cause.** An end stopped its proofs while its first pair was the session's. But the two ends can differ on which pair that is.

**Fix.** An end that was sending proofs at a change of keys, or that has changed the session's pair, sends them for the rest of the session. This replaces VD2's comparison of proofs.

**Cost.** After a rotation, each control packet has a KeyProof frame until the next session.

**Test.** `no_walk_of_two_rotations_forwards_and_back_loses_a_message`. It failed before the fix. The finder's script holds now.
