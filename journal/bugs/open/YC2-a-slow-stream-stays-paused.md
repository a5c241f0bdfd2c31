# YC2. A slow stream is paused after a cut, and stays paused

Status: open

Found by the outside test of the core (a model), on real processes.

**How it shows.** At an overloaded centre, a stream of 50 messages a second is cut off for 3 s. It then loses all for as long as the overload lasts.

**Cause,** from reading. `Receiver::update_pace` counts the whole cut's symbols at once, and a paused stream never counts as slow again.

**Fix to try.** Resume any paused stream whose demand is under the least paused rate. Spread a jump of the count over its time. No fix has been built.

[Its script](../../../tests/open-bugs/streams/yc2-a-slow-stream-stays-paused-after-a-cut.py) is expected to fail.
