//! `hawser init --tunnel`

use std::net::Ipv6Addr;
use std::path::Path;

use anyhow::{anyhow, ensure};
use hawser::config::port_of;
use hawser_proto::{MAX_PATHS, PrivateKey};

use super::File;
use crate::secrets::{self, PRIVATE, PUBLIC};

const CENTRE_ADDRESS: &str = "10.88.0.1";
const CRANE_ADDRESS: &str = "10.88.0.2";

/// The files of a crane that has one path to each of the centre's `hosts`, and of that centre.
pub(super) fn plan(hosts: &[String], port: u16, metrics: u16) -> anyhow::Result<Vec<File>> {
    ensure!(hosts.len() <= MAX_PATHS, "--centre: give at most {MAX_PATHS}, one for each path");
    for host in hosts.iter().filter(|host| !is_ipv6(host)) {
        ensure!(
            !host.contains(':'),
            "--centre {host}: give an address or a DNS name, with no port"
        );
        port_of(&format!("{host}:{port}")).map_err(|problem| anyhow!("--centre: {problem}"))?;
    }
    let crane = PrivateKey::from_bytes(secrets::random()?);
    let centre = PrivateKey::from_bytes(secrets::random()?);
    let mut files = Vec::new();
    for (name, role, key, address, peer, public_key, allowed) in [
        ("crane", "responder", &crane, CRANE_ADDRESS, "centre", centre.public(), CENTRE_ADDRESS),
        ("centre", "initiator", &centre, CENTRE_ADDRESS, "crane", crane.public(), CRANE_ADDRESS),
    ] {
        let is_centre = name == "centre";
        let shared = if is_centre { SHARED_INTERFACE } else { "" };
        let mut text = format!(
            r#"# The {name}'s end of an IP tunnel. Run it with `hawser endpoint`, as root. docs/tunnel.md has more.

metrics = "127.0.0.1:{metrics}"
key = {{ file = "keys/{name}.key" }}
{shared}
[tunnel]
device = "hawser0"
addresses = ["{address}/24"]

{CLASSES}
[[peer]]
name = "{peer}"
role = "{role}"
id = 1
public_key = "{public_key}"

# The peer gets the packets to these addresses, and may send from no others. Add the networks behind it.
allowed = ["{allowed}"]

# The paths, in the same order at both ends. Give each link's true `rate`, and its least one-way delay.
"#
        );
        for ((number, host), port) in (1..).zip(hosts).zip(port..) {
            let route = match (is_centre, is_ipv6(host)) {
                (true, false) => format!("listen = \"0.0.0.0:{port}\""),
                (true, true) => format!("listen = \"[::]:{port}\""),
                (false, false) => {
                    format!("connect = \"{host}:{port}\"\n#interface = \"eth{number}\"")
                }
                (false, true) => {
                    format!("connect = \"[{host}]:{port}\"\n#interface = \"eth{number}\"")
                }
            };
            text += &format!(
                "\n[[peer.path]]\nname = \"path-{number}\"\nrate = \"40Mbit/s\"\n#min_delay = \"8ms\"\n{route}\n"
            );
        }
        files.push((format!("keys/{name}.key"), secrets::line(key), PRIVATE));
        files.push((format!("{name}.toml"), text, PUBLIC));
    }
    Ok(files)
}

pub(super) fn print_next_steps(directory: &Path) {
    println!(
        "Give each machine its file and its key, check the paths in the files, and run as root:\n"
    );
    for end in ["centre", "crane"] {
        println!("  hawser endpoint {}", directory.join(format!("{end}.toml")).display());
    }
    println!("\nThe centre is then {CENTRE_ADDRESS}, and the crane {CRANE_ADDRESS}.");
}

fn is_ipv6(host: &str) -> bool {
    host.parse::<Ipv6Addr>().is_ok()
}

const SHARED_INTERFACE: &str = "
# The centre may reach all the paths through one switch.
shared_interface = true
";

const CLASSES: &str = r#"# A packet is in the first class that matches it, and the last takes the rest. Both ends need the same names.
class = [
  # Expedited forwarding, and Modbus/TCP.
  { name = "urgent", dscp = [46], ports = [502], priority = "high", deadline = "60ms" },
  { name = "bulk", dscp = [1, 8], priority = "low", deadline = "500ms" },
  { name = "other", deadline = "200ms" },
]
"#;
