# The HTTP API

**The problem.** `take` worked only on the console's own machine, by a private format, and no line said who had given it. A terminal operating system could not use it.
The hand-written server had no bodies, no TLS and no streams.

## The choices

The losing options were weighed by reasoning, and none was built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| where TLS goes | a port of its own, with the same routes | the `metrics` port: existing scrapes would break. A proxy in front: the rights and the log would not know the client |
| who a client is | a DNS name in a certificate from the port's authority | its CN needs an X.509 parser. Pinned certificates need an edit on every host at each renewal |
| the commands' client | hyper's, on the same tokio and rustls | reqwest and ureq add a second stack, and the commands must check an abstract socket's owner |
| requests on a connection | one | keep-alive would save a handshake of about 8 ms, but see the next row. It would also outlast a revoked client |
| the age of a take | it must start within 2 s of its connection. [See below](#the-age-of-a-command) | a token from an earlier request, as the commands have, is too much to ask of `curl`. It stays as an option |
| "if free" | the console forgets a state that has a controller, so the crane's next answer decides | a look at what the console knows: that is up to 250 ms old, and would refuse a take just after another centre's release |
| events | the log's lines, through a ring that drops for a slow reader and says so | a second vocabulary, to be kept in step. The price is a `controller` line for each stream, and no events while the log is blocked |
| reload | a request on the channel that SIGHUP uses, with a reply | the old counters, which the command polled |
| the old `/control`, `/drain` and `/reloads` | removed | they were private. But a new command now cannot command an old process that still runs, and says so |

An unknown key or any query in a command is refused, since a misspelt `if_free` would displace a controller.

**Desks** fit in as `/v1/desks/NAME`, with further rights in `may`, a `desk` in each crane, and further actions in the `command` line. `operator` and `if_free` already mean what they will need.

## The age of a command

The two seconds first counted from `accept`. An outside check then saw an assignment wait 3.2 s at a paused host's Unix socket, and displace a later one.
I had thought TLS safe, since its request is sent after the handshake. But its *client* waits in the kernel's queue just the same, and the test that I wrote for the Unix socket failed there too.
So did the design of `hawser desk` and `hawser take`: their first request waited, and the command came on a fresh connection.

| option | outcome |
| --- | --- |
| the kernel's time of arrival | Not built. A Unix stream has none |
| a token from an earlier request, always | Not built. It is too much to ask of `curl`, and the request for the token waits just as well |
| the desk orders all hosts' assignments by when they were given | Not built. It needs the same unknown time |
| **a connection is no older than the last look that found the listener's queue empty** | **Chosen,** for both listeners. It costs five wake-ups a second for each, and takes up to 0.2 s of the two. Under a flood, the queue's length gives the bound |

The commands take the time that their list took off its `listed_at`. A release of a crane, a drain and a reload have no limit: they give nobody control.
Two commands that are under way at once can still act in either order, as they could at one host.

## Times

Medians in ms, of 9 runs, or of 3 for `/status` and one for `--all` and reload. By `scripts/time-api` on loopback, with idle cranes, on ten cores of a machine whose others were overloaded.
Before is 944c5091, so other changes lie between. A command's time includes its start.

| | 1 crane, before | after | 4,000, before | after |
| --- | --- | --- | --- | --- |
| `/metrics` | 0.8 | 1.0 | 7.7 | 9.7 |
| `/status` | 0.9 | 1.0 | 23 | 17 |
| `hawser take` of one | 10 | 13 | 16 | 26 |
| `hawser release` of one | 110 | 114 | 123 | 145 |
| `hawser take --all` | 12 | 15 | 9,600 | 10,000 |
| `hawser take --host` | | 50 | | 64 |
| `hawser release --all --host` | | 135 | | 1,780 |
| `curl` with TLS: the list | | 9 | | 15 |
| a take if free | | 14 | | 18 |
| a release | | 115 | | 135 |
| a reload with no change | | 10 | | 490 |

A local take of one crane among 4,000 became slower, probably because the command lists them all, now with their states. A process's first handshake takes some 35 ms more than later ones; that was not profiled.

## What it costs

The stripped service grew from 9.9 to 16.2 MB, with other changes in between, among them a new cipher library in C. By its symbols, the Rust of HTTP and TLS is 1.2 MB, and the daemon grew by 0.14 MB.
C grew by 2.5 MB, which should be mostly the RSA and the curves of aws-lc. I had expected its being linked already to make TLS nearly free.
Not tried: `opt-level = "s"` for these crates, and a provider with fewer algorithms, which would refuse certificates that ports have.

In a release build on an overloaded machine, tokio took 31 s, axum 18 s, rustls and hyper 12 s each, and futures-util 11 s. They build beside the protocol's crates.
