# S5. An idle direct connection needs over 600 ms after a restart

Status: open

**How it shows.** With the default `keep_alive` of 250 ms, a round trip of 50 ms and no loss, the restarted listener delivers nothing for up to 622 ms. With a round trip of 80 ms it is 710 ms.

**Cause.** The caller needs `keep_alive` and 50 ms to notice (`connection/liveness.rs`), and five round trips follow. A listener cannot call.

**Lead.** Make 100 ms the default with a direct path. With that setting none of 80 times of the restart failed, against 6. An idle connection then sends about 72 datagrams a second in place of 29.

**Tests,** expected to fail: `open/S5-*`.

The figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `open/` is in `crates/hawser-sim/tests/`.
