# XF8. Runs of datagrams that the kernel spoils stop the video with no cause

Status: fixed in part

Found by the outside test against reports from the field (a model), on real processes.

**How it showed.** 99% were lost, and neither end logged an obstacle.

**Cause.** Segmentation offload was given up only at an error.

**Fix.** If no path of a socket has worked for a second although the peer is heard, an endpoint sends singly for 2 s (`sockets/offload.rs`). If that helps, it goes on for 10 s, then for 200 s, and so on up to a day.
The script now misses none of 3,600 messages. `routes_without_gso` in the status counts those routes.

**Cost.** Each new try of runs loses about 1.5 s of video, three times in the first hour. A path that fails for another reason sends singly for 2 s in each 30.

**What is left.** Relays make no trial, nor does a socket with over 16 paths, where its cost could overload the thread. No line in the log names the cause. That rest has no expected failure.

**Test.** `it_sends_singly_for_long_only_if_that_helps_again_and_again`, which came with the rule.
