# XU1. An edit of a camera ends every drive at a host

Status: fixed

Found by the outside test of a shift (a model). The outside tests of direct drives and of the tools found the second cause too, as YD2 and YO1.

**How it showed.** One crane got a second camera with `rtp`, or a camera got another deadline. The hosts' reload then made every driver a watcher, also at cranes whose files stayed the same.

**Cause.** A host could not join a new stream to a drive that had begun, so it ended the drive for any new stream from a desk. A camera's RTCP is such a stream, and a desk has the streams of all cranes. A new deadline of the desks' tunnel did the same.

The new test found a second cause, on the direct route. A host read a desk's route from its list of streams in the middle of a reload. A camera's deadline also restarts the stream of copies, so the desk seemed to have lost that route.

**Fix.** A stream that a reload brings joins the drive. Only a change of the driven crane's own command streams ends that, as the manual says. A route is taken away only at the reload's end. `hawser fleet --dry-run` uses the same rule.

**Cost.** RTCP and the tunnel have a gap of a round trip, and the tunnel's flows are reset.

**Tests.** `api::edits` reloads each machine in turn, on both routes, with one host and with two. `an_edit_of_the_tunnel_ends_no_drive` has the tunnel.
