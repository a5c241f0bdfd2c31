# S5. An idle direct connection needs over 600 ms after a restart

Status: fixed

**How it shows.** With the default `keep_alive` of 250 ms, a round trip of 50 ms and no loss, the restarted listener delivers nothing for up to 622 ms. With a round trip of 80 ms it is 710 ms.

**Cause.** The caller needs `keep_alive` and 50 ms to notice (`connection/liveness.rs`), and five round trips follow. A listener cannot call.

**Fix.** `keep_alive` is 100 ms by default if any path has `connect` or `listen`. The file decides this and not the routes, since a path whose relays' names are not yet known also listens.

**Tests.** `found/S5-idle-direct-restart.toml`, which is the first case, and the default in `config/tests.rs`.

**Cost.** Such a connection sends 2.5 times the packets while idle. A stated `keep_alive` of over 100 ms is as slow as before.

The first figures are of 2b92335. Source files are under `crates/hawser-proto/src/`. `found/` and `open/` are in `crates/hawser-sim/tests/`.

## The attack

A separate review found two faults.

- **A reload ended epochs that it had kept before.** A path that changed from relays to `connect`, or back, changed the default `keep_alive`, and so restarted the connection. The interval now changes in the running connection.
  `reload::a_path_that_leaves_its_relays_for_a_direct_address_and_returns_ends_no_epoch` failed first. It does not measure the new interval.
- **A test allowed shorter stalls.** `modems::the_only_path_does_not_flap_while_it_works_one_way` counts `link_down`. That file now states the 250 ms that its tests always had.
  By reading, the tests of the library, C, Python and the gateway that have a direct path skip `link_down` and `link_up`.

**Second reading.** `config/tests.rs` still demands one exact default, and is as strict as before.

**Not tried.** These tests on a host that is made to stall.

One more review covered 101ac8f4 and found no fault. The modem tests state the 250 ms that they ran with before S5, so they are as strict as they were.
