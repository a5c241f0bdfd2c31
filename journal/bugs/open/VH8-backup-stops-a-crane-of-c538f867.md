# VH8. A console's old backup stops a working crane of c538f867

Status: open; no time

Found by an outside test of recent fixes, on real processes.

**How it shows.** Release, backup, take, restore: the crane is released. It came with RC4's fix. A take mends it.

**Cause,** by reading. Only the crane judges whether a release has ended, and an old one never says `ended`.

**A fix to try.** Compare the terms at the console if the reply has no `history`, before `kept_release` raises its own.
