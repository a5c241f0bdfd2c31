# TB1. `hawsersink` sent to its old crane

Status: fixed

Found by the outside test of clients (a model).

**How it showed.** A pipeline stopped to `READY`, set `peer=two` and played. Crane one got all 50 buffers.

**Cause.** A base sink starts on its way from `NULL`, so later properties were never read.

**Fix.** On its way to `PAUSED`, the sink starts again if its file, socket, peer, stream or encoder has changed.

**Test.** `a_sink_that_is_given_another_stream_while_ready_sends_there`.
