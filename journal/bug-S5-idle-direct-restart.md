# S5. An idle direct connection needs over 600 ms after a restart

Status: fixed

**How it shows.** With the default `keep_alive` of 250 ms, a round trip of 50 ms and no loss, the restarted listener delivers nothing for up to 622 ms. With a round trip of 80 ms it is 710 ms.

**Cause.** The caller needs `keep_alive` and 50 ms to notice (`connection/liveness.rs`), and five round trips follow. A listener cannot call.

**Fix.** `keep_alive` is 100 ms by default if any path has `connect` or `listen`. The file decides this and not the routes, since a path whose relays' names are not yet known also listens.

**Tests.** `found/S5-idle-direct-restart.toml`, which is the first case, and the default in `config/tests.rs`.

**Cost.** Such a connection sends 2.5 times the packets while idle. With no stated `keep_alive`, a reload that gives a peer its first direct path, or takes its last, starts new epochs. A stated `keep_alive` of over 100 ms is as slow as before.

The first figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `found/` and `open/` are in `crates/hawser-sim/tests/`.
