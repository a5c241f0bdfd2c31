# The small terminal

**The problem.** Nothing showed a port at work: an integrator needed namespaces, an inventory and a day to see one picture.

**The options.** A subcommand would hide the files and commands that a user is to learn. Containers need an image and a daemon, and a browser cannot reach into a namespace.
So it is a shell script over an ordinary inventory, in which each host has a loopback address. Its children die with it, by `PR_SET_PDEATHSIG`.
It is up in 2 s, and takes about 1.5 cores with its twelve encoders.

**What it found.** I had assumed that a player follows a new SSRC. MediaMTX 1.17.1 passes the numbers on, and Chromium 156 then kept showing the old crane's last picture,
while the desk drove the new one. So a desk's gateway now joins its cranes into one source, as an RTP splicer does.

| from the start of `curl` to the new crane's colour in the browser | changes | followed within 0.7 s | median | worst |
| --- | --- | --- | --- | --- |
| packets unchanged | 32 | 0 | | |
| spliced, at a controller | 16 | 16 | 106 ms | 156 ms |
| spliced, at a watcher | 16 | 16 | 85 ms | 110 ms |

It first took an epoch's first packet for the video. With a camera that sends a second source, the player then saw 49 jumps in 60 changes, so it now goes by the payload type.
The splice leaves no gap in the numbers, since a player would wait for it to fill. Only desks splice, because no other gateway changes its camera, and the others should deliver the very bytes that were sent.
