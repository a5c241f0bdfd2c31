# YC4. An overloaded receiver with one busy peer pauses nothing for seconds

Status: open

Found by the outside test of the core (a model), on real processes.

**How it shows.** One crane sends four times what its centre can take. In about half of such spells, every camera and most of a stream of high priority are lost for over 2 s.

**Cause,** from reading. A deferred connection's own overflow counts as junk, and `Line::end_window` then drops its measurement.

**Fix to try.** Count that overflow as shed load, and let junk only suspend the measurement. No fix has been built.

[Its script](../../../tests/open-bugs/streams/yc4-a-receiver-with-one-busy-peer-pauses-nothing.py) is expected to fail.
