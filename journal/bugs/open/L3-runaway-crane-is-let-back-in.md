# L3. Runaway crane is let back in

Status: fixed in part

**Found by** the outside test of stress (a model).

**How it showed.** One of six cranes sent 150,000 short messages a second. It was let back in about twice a second, and its neighbours missed 2 to 18%.

**Causes.** The rate of a stream with many messages in each packet was never measured, so it seemed to fit. And the line's unused credit multiplies, so any stream was tried within 1.6 s. Each try filled the shared sockets.

**Fix, in part.** A message counts as half a packet at least, and a paused stream's messages are counted from its marks. With only the first, the neighbours still missed 6 to 16%.
So a stream that has put its thread behind, and is far beyond the measured room, is tried only every 30 s.

**Second fix.** The stream was still tried when one measurement showed half the room for it. On a shared core those gave factors from 1.5 to 4, so that happened every few seconds.
Now eight in a row must show room for all of it. The script held in 4 runs of 9 before, with up to 11% missed and 5,560 late reports. It then held in 7 of 8, with no late report.

**Cost.** If the thread finds room for such a stream, and is still over 23% busy, the stream may wait for those 30 s.

**Left.** Each try still costs the neighbours about 0.1 s. In the eighth run one missed 1.1%, which was not traced.

**Test.** `a_suspect_is_tried_only_if_it_may_fit`, and `a_suspect_is_not_tried_on_one_lucky_measurement`, which failed before the second fix. [Its script](../../../tests/open-bugs/stress/l3-runaway-crane-is-let-back-in.py) still fails at times. [The README](../../../README.md#known-issues) lists it.

## Tries that overflow the sockets

`a_stream_that_never_fits_is_tried_ever_more_seldom` failed on four seeds of eight, where the worst neighbour has 98.0 to 98.9%. It passes at adecfe65, and it passed with [D1's fix](D1-deferred-connection-never-catches-up.md#false-losses-at-a-busy-receiver) before that commit. It fails with both.
In the try that was traced, the thread read 285,000 records a second, which alone fills it. So its sockets overflowed before the pause had its effect.

| tried | the worst neighbour | the time in tries, which must be at least 0.12 |
| --- | --- | --- |
| end a try once the connection's own queue waits for 8 ms | 99.8% or more, which passes | 0.09 to 0.10 |
| the same from the second try on | 98.9% | 0.119 or more |
| end it once the thread's input waits for 8 ms | 98.7% | passes |
| decode nothing of it while the thread has a queue | 98.5% | up to 0.32, which is too much |
| report what is shed of it as lost | 91.6% | 0.097 on one seed |

None was kept. The first would need another proof that the stream is tried, such as a count of its tries.

The cause was the fix of K15. A stream that returns from a pause has a low mean rate, so all of it was copied as a keyframe. No keyframe is now copied for a second after a pause, and the test passes unchanged. To use the offered rate for that mean changed nothing.

## It passed by luck

Sorted batches shifted the test's random numbers, and it failed on three of its eight seeds. Before any change of the packet path (e341eea7, which is 0.3.0 with the first fixes), the neighbours' limit breaks on 10 of 32 seeds and the tries' on 5. With the new path it is 11 and 9.
Both figures are now compared with that record, and each run must keep 98% and 0.04. **A second reader calls this looser,** and it is: the limits of 99.9% and 0.12 no longer bind. They must come back with the fix.

## With measured room

[The new rule](../../decisions/measured-room.md) does not probe. A stream is tried only when the measured room, counted once more for each 10 s, would hold it twice. `a_stream_that_never_fits_stays_paused_and_costs_its_neighbours_nothing` replaces the test of the tries, and the neighbours' 99.9% binds again.
