# MS2. Relays repair a desks stream too late

Status: open

**Found by** the outside test of misses (a model).

**The case that fails.** MS2. With the fibre cut, a desk's stream to its crane misses over 0.1%, since the relays' repairs come too late. The desks are 8 ms from their hosts, on a path that loses nothing. The relays are at the edge, and the radios lose 5% in fades of 10 ms. The control has no desks, and its hosts are those 8 ms further away.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/misses/ms2-relays-repair-a-desks-stream-too-late.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
