# T13. `end-with-sender` never ended if the sender had another element on its file

Status: fixed

**How it showed.** A black-box test found it, on real processes. A process had one pipeline that received and one that sent. The second ended, and the far `hawsersrc end-with-sender=true` never did.

**Cause.** A sink that stopped only gave up its share of the endpoint. Its epoch ended with the last share.

**Fix.** If other shares are left, the sink closes its stream and adds it again. The far end sees a clean end, and a sink that starts later has a new epoch. The bindings have only the public API, which could not add
a file's stream again, so it has `Stream::restart` now. A reload would have done it too, but would also apply whatever else has changed in the file.

**Test,** which failed before: `a_sink_that_stops_ends_its_epoch_while_another_element_keeps_the_file_open`. It plays the sink twice.

**The first case.** `gst_eos.py`: the far end ends.

**Cost.** Such a stop waits as a shutdown does, for at most the deadline and half a second, and other elements of the process cannot start or stop meanwhile. The stream then has an empty epoch.

## The attack

A black-box test attacked it, on real processes. The first script held, and so did 60 stops and starts of a sink beside another.
By reading, the black-box test found that `Stream::restart` on an old handle brought back a stream that had been removed. It now fails if the stream is closed already.
Test, which failed before: `an_old_handle_cannot_restart_a_stream_that_has_been_removed`. A removal by another thread during the call can still be undone by it, as by an `add_stream`.
A black-box test then attacked that change, and 60 stops and starts held.
