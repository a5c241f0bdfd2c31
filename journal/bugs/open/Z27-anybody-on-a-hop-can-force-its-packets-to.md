# Z27. Anybody on a hop can force its packets to be split

Status: open

**Found by** a review of the manual, the tests and the journal (a model).

**How it shows.** 32 streams share a busy thread and two paths that lose 5%. Both hops of one path then fall to 530 bytes.

**Causes.** A full thread leaves a narrow path out, but only once its MTU is known to the byte. And it uses the path again as soon as that has relieved it, so the harm lasts: with hops that were narrow from the start, the third row had 94.9% after 3 s.

**Two attempts, taken back.** In the first, a hop reported its search's upper bound after three lost probes. In the second, a thread that was full again within 2 s left the path out for 1 s, doubling up to 64. These shares were on time over 3.5 s, with one seed:

| the busy thread | with a cut | with the narrow hops | first attempt | second |
| --- | --- | --- | --- | --- |
| sends; a packet costs twice the usual | 99.97% | 99.91% | 99.97% | 99.92% |
| sends; 2.5 times | 99.98% | 96.6% | 99.4% | 96.9% |
| receives; twice | 99.74% | 91.6% | 93.0% | 93.9% |
| receives; 2.5 times | 99.70% | 72.7% | 73.3% | 87.2% |

The second raised the lasting 94.9% to 98.9%. Neither comes near the cut, and they were not tried together, nor on the other scenarios. By reading, with the first a fade that takes three probes makes a wide hop seem narrow.
Shorter symbols were the design of 0.2, and let one path multiply the packets of all ([X1](../fixed/X1-narrow-path-multiplies-packets.md)).

**Test.** `a_hop_that_becomes_narrow_beside_a_lossy_path_does_not_overload_the_receiver` is the third row, as an expected failure.

[The README](../../../README.md#known-issues) lists it.

## What users still see

| when | what happens | what to do |
| --- | --- | --- |
| A hop's MTU is below the size of the packets | Each packet takes two or three datagrams on that hop, and is lost if any of them is. Anyone on the path can cause that, and so overload a busy thread again and again | Send shorter messages |
