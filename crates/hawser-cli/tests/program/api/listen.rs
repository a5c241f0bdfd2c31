//! A reload that moves the API's port.

use std::net::TcpStream;

use hawser_testkit::eventually;

use super::{Port, RELAY, as_client};

#[test]
fn the_api_moves_among_the_addresses_of_its_port_and_shares_that_with_nobody() {
    let Some(port) = Port::new() else { return };
    let (relay, first) = (port.0.start("relay relay.toml"), port.0.read("relay.toml"));
    let line = first.lines().find(|it| it.contains(&RELAY.to_string())).unwrap();
    for host in ["0.0.0.0", "127.0.0.1", "[::]", "0.0.0.0", "127.0.0.1"] {
        let file = first.replace(line, &format!("listen = '{host}:{RELAY}'"));
        port.0.write("relay.toml", &file);
        relay.reload().expect(host);
        eventually("the old socket has closed", || {
            let tables = ["tcp", "tcp6"]
                .map(|it| std::fs::read_to_string(format!("/proc/thread-self/net/{it}")).unwrap());
            let is_listener =
                |it: &&str| it.contains(&format!(":{RELAY:04X} ")) && it.contains(" 0A ");
            tables.concat().lines().filter(is_listener).count() == 1
        });
        assert_eq!(TcpStream::connect(("127.0.0.2", RELAY)).is_ok(), host != "127.0.0.1");
        port.0.run(&format!("status {}", as_client("tos", RELAY)));
        port.0.write("copy.toml", &file.replace(":7400", ":7401"));
        port.0.refuses("relay copy.toml", &["api.listen"]);
    }
}
