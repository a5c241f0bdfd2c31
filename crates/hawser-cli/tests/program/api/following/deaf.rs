//! A desk that can send, but hears nothing.

use super::*;

#[test]
fn the_command_releases_a_driver_that_hears_nothing() {
    for site in Site::each() {
        crate::namespace::run(
            "nft 'table inet cut { chain c { type filter hook input priority 0; udp dport 7419 drop; }; }'",
        );
        eventually("the command succeeds", || {
            site.fixture.command("desk release desk-0001").output().unwrap().status.success()
        });
        site.expect(None, &[3]);
        crate::namespace::run("nft delete table inet cut");
    }
}
