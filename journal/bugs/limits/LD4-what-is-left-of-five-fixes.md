# LD4, VB10, VH1b, VH5 and RS1. What their fixes must leave

Status: a limit

In each case a host holds the same bytes as on a harmless day, and the two need opposite answers. Each file has its proof.

| | what is left | the error |
| --- | --- | --- |
| [LD4](../fixed/LD4-earlier-release-undoes-an-unanswered-take.md) | A crane boots before its console can ask whether a take acted | the crane stops |
| [VB10](../fixed/VB10-old-unconfirmed-release-undoes-a-take.md) | A console's backup is from before two releases with no term | the crane stops |
| [VH1b](../fixed/VH1b-other-console-undoes-a-later-release.md) | A release that never arrived came before a take, and the crane has booted | the crane stops |
| [VH5](../fixed/VH5-current-file-does-not-start.md) | A spare is given another machine's file from before a retirement | it does not start |
| [RS1](../fixed/RS1-older-copy-lets-a-stolen-crane-back.md) | A host with no record takes the files of a restored output | it may admit a retired key |

Compare-and-set changes none of them. A crane's revision is in its memory, so a boot loses it, and its disk cannot show whether a saved take has acted. Each of the first three is a release whose outcome was unknown, and the crane no longer knows the later take.

The manual lists [the stops](../../../docs/limits.md#commands-that-err-towards-a-stop) and [the key](../../../docs/limits.md#security).
