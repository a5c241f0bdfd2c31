# OG9. A desk's reload that only renews its connections can end a direct drive

Status: fixed

Found by [the outside check under load](../../runs/check-under-load.md) (a model), on real processes at f9080356. It errs towards a stop.

**How it showed.** A desk's `keep_alive` for both hosts was changed and changed back, six times in 6 s. The drive outlasted four reloads. The fifth opened the desk's ports anew, and ended it with the cause `reloaded`.

**Cause.** A port closed with its last stream at a host, although the drive's stream was still there. With two hosts it was a race whether a new stream came first, and with one it never did.

**Fix.** The drive's stream keeps a port open while a reload is on its way to a file that has the same stream.

**Tests.** `a_desk_whose_reload_renews_its_connections_to_all_hosts_drives_on` failed before. `a_desk_whose_reload_moves_a_port_has_no_crane` holds the other side.
