# UB6. A reload at the sender ends a recording

Status: open

Found by the outside test of clients (a model).

**How it showed.** A crane's service reloaded `video`, and a pipeline with `end-with-sender` at the centre ended, although the camera went on.

**Why the receiver cannot mend it.** A `hawsersink` that stops and starts again has its service close the stream and add it anew. A reload does the same, with the same frames. The first must end the recording, so the second does too.
Only a new field in the closing mark could tell them apart. That was not built.

[The manual](../../../docs/gstreamer.md) says what ends a recording. `a_recording_outlasts_a_reload_of_its_senders_service` is its expected failure.
