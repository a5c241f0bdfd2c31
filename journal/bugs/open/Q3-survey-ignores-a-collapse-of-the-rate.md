# Q3. Survey ignores a collapse of the rate

Status: open

**Found by** the outside test of monitoring (a model).

**The case that fails.** For 13 s in every 60, both radios carry only 1.5 Mbit/s from the crane, as in heavy rain. The survey's bursts meet that twice. It must not say FITS for 4 Mbit/s if real traffic then misses over 0.3% with the fibre cut. The control has no rain.

**Cause.** Each view has its own idea of a miss, and takes what it did not count for good. That is from reading.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/watching/q3-survey-ignores-a-collapse-of-the-rate.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
