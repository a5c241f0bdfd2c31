# UB2. After a pause, a sink showed an old buffer with no report

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** In 20 pauses of 0.5 s, up to 25 buffers were shown over 400 ms old with no `hawser-late`.

**Causes.** [TB13](TB13-one-stale-picture-after-each-pause.md) followed only sinks that synchronise, but any sink keeps a buffer through a pause. And it counted from the source's pause, which is after the sink's.

**Fix.** At a pause, the source reads the timestamp of each sink's last buffer. At the play it names all from there on, or before a sink with no clock those whose deadline has passed.

**Cost.** The sink's last buffer is named even if it had been shown. A sink with no `last-sample` had all of the last 2 s named, until [WB3](WB3-pause-names-buffers-shown-in-time.md). One that is over 2 s behind is not covered.

**Test.** `a_buffer_that_a_sink_with_no_clock_keeps_through_a_pause_is_named`. The finder's script failed before the fix, and holds in all three forms.
