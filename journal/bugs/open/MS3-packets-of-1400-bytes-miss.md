# MS3. Packets of 1400 bytes miss

Status: open

**Found by** the outside test of misses (a model).

**The case that fails.** MS3. With the fibre cut, video in packets of 1,400 bytes misses over 0.1%. It sends 1,800 a second, which is under its target rate. The relays are far, and the radios lose 5% in fades of 10 ms. The control's packets have 1,316 bytes, and so fit into one symbol.

**Cause.** Not confirmed yet.

**Fix.** Not tried yet.

**Test.** [Its script](../../../tests/open-bugs/misses/ms3-packets-of-1400-bytes-miss.py) is expected to fail. [The README](../../../README.md#known-issues) lists it.
