# XC1. A console that gets its crane back has no numbers for the time between

Status: open

Found by the outside test of the core (a model), on real processes.

**How it shows.** It crashes, a spare has the crane, and it takes the crane again. About 530 messages of its last epoch get no number.

**Cause,** from reading. A sender keeps only its latest end, and tells that to whichever console comes next.

**Fix to try.** Keep one end for each console, until that console has accepted a later epoch. This is what [T30](../fixed/T30-unclean-end-leaves-no-number.md) left. No fix has been built.

[Its script](../../../tests/open-bugs/streams/xc1-video-gets-no-numbers-after-a-hand-over-and-back.py) is expected to fail.
