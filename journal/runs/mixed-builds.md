# Mixed builds

Several fixes changed the wire format within version 3. These runs are the ground for the order of [an upgrade](changes-of-0.2.md#upgrading).
*Old* is 2b92335, and *new* is 68912aa6. Each case ran once, on real processes on one busy machine, and every path had relays.

| case | result |
| --- | --- |
| A crane with a standby in control, and 100 commands a second. Two relays, both consoles and the crane go from old to new in that order, about 2 s apart | the same console had the crane after each step |
| The same with a released crane | it obeyed nobody after each step |
| Both cases from new to old, in the opposite order | the same |
| New relays, with both ends old, only the crane old, or only the centre old. Three paths that lose 0, 2 and 4%, six streams of 100 messages a second, and the first path cut for 12 s | no gap in about 1,820 messages of each stream. An old end beside a new one counted 87 and 143 datagrams as `malformed`, which was not traced |
| Old relays, and new ends | no message arrived. Both ends logged `wrong_version`, as [T18](../bugs/fixed/T18-two-false-obstacles.md) intends |
| The new `status`, `take`, `drain`, `drain --undo` and `release --all`, with old services | all succeeded |

[X4](../bugs/open/X4-standby-takes-the-hop.md) has a mix with 05bc39f0, also on direct paths. [H2](../bugs/fixed/H2-old-or-empty-disk.md) has a crane that is upgraded together with its consoles, which needs a take.

**Not tried:** the final commit, and 2b92335 with a direct path, the tunnel, two-way UDP, `same_host` or over three paths.
