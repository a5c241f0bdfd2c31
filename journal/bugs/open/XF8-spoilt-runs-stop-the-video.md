# XF8. Runs of datagrams that the kernel spoils stop the video with no cause

Status: open

Found by the outside test against reports from the field (a model), on real processes.

**How it shows.** 98% are lost, and neither end logs an obstacle.

**Cause,** from reading. Segmentation offload is given up only at an error.

**Fix to try.** When a hop passes single datagrams and loses runs, send singly, and log an obstacle. No fix has been built.

[Its script](../../../tests/open-bugs/field/xf8-lost-runs-stop-the-video-with-no-cause.py) is expected to fail.
