//! `hawser init --tunnel`

use std::net::Ipv6Addr;
use std::path::Path;

use anyhow::{anyhow, ensure};
use hawser::config::port_of;
use hawser::config::text::Text;
use hawser_proto::{MAX_PATHS, PrivateKey, TimeDelta};

use super::File;
use crate::outln;
use crate::secrets::{self, PRIVATE, PUBLIC};

const CENTRE_ADDRESS: &str = "10.88.0.1";
const CRANE_ADDRESS: &str = "10.88.0.2";

/// The paths from the crane to its centre.
#[derive(clap::Args)]
pub(super) struct Paths {
    /// With --tunnel: the address or DNS name at which the crane reaches the centre; once for each path
    #[arg(long, value_name = "HOST", requires = "tunnel", default_value = "centre.example")]
    centre: Vec<String>,
    /// With --tunnel: a path's least one-way delay, such as 6ms; once for each --centre, in the same order
    ///
    /// Two or more paths need this or --clock-error. Never overstate it. 0ms claims nothing.
    #[arg(long, value_name = "DELAY", requires = "tunnel", value_parser = TimeDelta::parse)]
    min_delay: Vec<TimeDelta>,
    /// With --tunnel: the most by which each machine's clock can differ from true time, such as 100us
    #[arg(long, value_name = "ERROR", requires = "tunnel", value_parser = TimeDelta::parse)]
    clock_error: Option<TimeDelta>,
}

impl Paths {
    fn check(&self, port: u16) -> anyhow::Result<()> {
        let (paths, delays) = (self.centre.len(), self.min_delay.len());
        ensure!(paths <= MAX_PATHS, "--centre: give at most {MAX_PATHS}, one for each path");
        for host in self.centre.iter().filter(|host| !is_ipv6(host)) {
            ensure!(
                !host.contains(':'),
                "--centre {host}: give an address or a DNS name, with no port"
            );
            port_of(&format!("{host}:{port}")).map_err(|problem| anyhow!("--centre: {problem}"))?;
        }
        ensure!(
            delays == 0 || delays == paths,
            "--min-delay: give one for each --centre, which is {paths} and not {delays}"
        );
        ensure!(
            paths == 1 || delays > 0 || self.clock_error.is_some(),
            "a long cut of the fastest path could make over 0.1% of packets miss their deadline; \
            add --min-delay for each --centre (that path's least one-way delay), or --clock-error \
            if the clocks are synchronised. `--min-delay 0ms` claims nothing, and accepts that \
            risk. docs/clocks.md says how to measure the delay"
        );
        Ok(())
    }
}

/// The files of a crane with these paths, and of its centre.
pub(super) fn plan(paths: &Paths, port: u16, metrics: u16) -> anyhow::Result<Vec<File>> {
    paths.check(port)?;
    let line = |key: &str, value: Option<&TimeDelta>| {
        value.map_or(String::new(), |value| format!("{key} = \"{}\"\n", value.to_text()))
    };
    let clock_error = line("clock_error", paths.clock_error.as_ref());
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
{clock_error}
# The peer gets the packets to these addresses, and may send from no others. Add the networks behind it.
allowed = ["{allowed}"]

# The paths, in the same order at both ends. Give each link's true `rate`. Two or more need
# each path's `min_delay`, or the peer's `clock_error`: see docs/clocks.md.
"#
        );
        for ((number, host), port) in (1..).zip(&paths.centre).zip(port..) {
            let min_delay = line("min_delay", paths.min_delay.get(number - 1));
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
                "\n[[peer.path]]\nname = \"path-{number}\"\nrate = \"40Mbit/s\"\n{min_delay}{route}\n"
            );
        }
        files.push((format!("keys/{name}.key"), secrets::line(key), PRIVATE));
        files.push((format!("{name}.toml"), text, PUBLIC));
    }
    Ok(files)
}

pub(super) fn print_next_steps(directory: &Path) -> anyhow::Result<()> {
    outln!(
        "Give each machine its file and its key, check the paths in the files, and run as root:\n"
    )?;
    for end in ["centre", "crane"] {
        outln!("  hawser endpoint {}", directory.join(format!("{end}.toml")).display())?;
    }
    outln!("\nThe centre is then {CENTRE_ADDRESS}, and the crane {CRANE_ADDRESS}.")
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
