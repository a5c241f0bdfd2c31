//! `hawser init`

mod tunnel;

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use hawser::Direction;
use hawser::config::text::Text;
use hawser_proto::{ConnectionId, PoolSecret, PrivateKey, PublicKey, Rate, Role, TokenClaims};

use crate::outln;
use crate::secrets::{self, PRIVATE, PUBLIC};

const CONNECTION: ConnectionId = ConnectionId(1);
const TOKEN_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);

/// Each path's name and rate, and an example of its `min_delay`.
const PATHS: [(&str, Rate, &str); 3] = [
    ("fibre", Rate(45_000_000), "8ms"),
    ("5g", Rate(40_000_000), "22ms"),
    ("microwave", Rate(30_000_000), "35ms"),
];

/// One of the two endpoints.
struct End {
    /// The name of its files.
    name: &'static str,
    /// What it calls the other end.
    peer: &'static str,
    role: Role,
    /// The direction of its one stream.
    direction: Direction,
}

const SENDER: End =
    End { name: "sender", peer: "console", role: Role::Initiator, direction: Direction::Send };
const RECEIVER: End =
    End { name: "receiver", peer: "crane", role: Role::Responder, direction: Direction::Receive };

/// Write keys and commented configuration for a sender, a receiver and three relays
///
/// They run as they are on this machine. To spread them over several, change the addresses and
/// run `hawser check`, which says what else to change.
#[derive(clap::Args)]
pub struct Args {
    /// Where to write them; no file is ever overwritten
    #[arg(default_value = ".")]
    directory: PathBuf,
    /// The first of five UDP ports: in at the sender, out at the receiver, and the relays'
    // Not from 7400 up, which DDS and ROS 2 use.
    #[arg(long, default_value_t = 7300, value_parser = clap::value_parser!(u16).range(1..=65481))]
    port: u16,
    /// The first of five TCP ports, on which they serve their metrics; by default 50 above --port
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=65531))]
    metrics_port: Option<u16>,
    /// Carry requests and their replies, in place of one stream
    #[arg(long, conflicts_with = "tunnel")]
    two_way: bool,
    /// Write a crane and its centre with an IP tunnel between them instead, for two machines
    #[arg(long)]
    tunnel: bool,
    #[command(flatten)]
    paths: tunnel::Paths,
}

/// A file's name within the directory, its text and its mode.
type File = (String, String, u32);

pub fn run(
    Args { directory, port, metrics_port, two_way, tunnel, paths }: Args,
) -> anyhow::Result<ExitCode> {
    let metrics_port = metrics_port.unwrap_or(port + 50);
    let files = if tunnel {
        tunnel::plan(&paths, port, metrics_port)?
    } else {
        plan(port, metrics_port, two_way)?
    };
    // Check first, so that a failure does not leave a mix of new and old files.
    if let Some(file) = files.iter().map(|(name, ..)| directory.join(name)).find(|f| f.exists()) {
        return Err(secrets::exists(&file));
    }
    fs::create_dir_all(&directory)
        .with_context(|| format!("cannot make the directory {}", directory.display()))?;
    secrets::create_directory(&directory.join("keys"))?;
    let files = files.iter().map(|(name, text, mode)| (directory.join(name), &**text, *mode));
    secrets::create_all(&Vec::from_iter(files))?;

    if tunnel {
        tunnel::print_next_steps(&directory)?;
        return Ok(ExitCode::SUCCESS);
    }
    outln!("Start each of these, in any order:\n")?;
    for (path, ..) in PATHS {
        outln!("  hawser relay {}", directory.join(format!("relay-{path}.toml")).display())?;
    }
    for end in ["receiver.toml", "sender.toml"] {
        outln!("  hawser endpoint {}", directory.join(end).display())?;
    }
    outln!("\nA datagram sent to 127.0.0.1:{port} then comes out at 127.0.0.1:{}.", port + 1)?;
    if two_way {
        outln!("A reply to it goes back to its sender.")?;
    }
    Ok(ExitCode::SUCCESS)
}

fn plan(port: u16, metrics_port: u16, two_way: bool) -> anyhow::Result<Vec<File>> {
    let mut files = Vec::new();
    let mut pools = Vec::new();
    let metrics = |own: u16| own - port + metrics_port;
    for ((path, ..), port) in PATHS.into_iter().zip(port + 2..=port + 4) {
        let secret = PoolSecret::from_bytes(secrets::random()?);
        files.push((format!("keys/{path}.secret"), secrets::line(&secret), PRIVATE));
        files.push((format!("relay-{path}.toml"), relay_text(path, port, metrics(port)), PUBLIC));
        pools.push((secret, port));
    }

    let sender = PrivateKey::from_bytes(secrets::random()?);
    let receiver = PrivateKey::from_bytes(secrets::random()?);
    let expires = secrets::expiry(TOKEN_LIFETIME);
    for (end, key, public_key, gateway) in [
        (SENDER, &sender, receiver.public(), port),
        (RECEIVER, &receiver, sender.public(), port + 1),
    ] {
        let stream = if two_way { two_way_text } else { stream_text }(end.direction, gateway);
        let mut text = peer_text(&end, public_key, &stream, metrics(gateway));
        let End { name: end, role, .. } = end;
        for (index, ((path, rate, _), (secret, port))) in PATHS.iter().zip(&pools).enumerate() {
            let token = secret.issue(TokenClaims::new(CONNECTION, role, *rate, expires));
            files.push((format!("keys/{end}-{path}.pass"), secrets::line(&token), PRIVATE));
            text += &path_text(index, end, *port);
        }
        files.push((format!("keys/{end}.key"), secrets::line(key), PRIVATE));
        files.push((format!("{end}.toml"), text, PUBLIC));
    }
    Ok(files)
}

fn relay_text(path: &str, port: u16, metrics: u16) -> String {
    format!(
        r#"# A relay of the path "{path}". Run it with `hawser relay`.
# It knows nothing of any connection: whichever end shows a token is served.

# Both ends dial this. To serve other machines, give an address that they can reach.
listen = "127.0.0.1:{port}"

# For Prometheus and health checks, over TCP.
metrics = "127.0.0.1:{metrics}"

# Every relay of the pool has the same secret. List the old and the new while you change it.
secrets = [{{ file = "keys/{path}.secret" }}]

# A full relay turns new connections away, and they go to the next of the pool.
#max_connections = 250
#max_rate = "10Gbit/s"

#threads = 4
"#
    )
}

fn peer_text(end: &End, public_key: PublicKey, stream: &str, metrics: u16) -> String {
    let (name, peer, role) = (end.name, end.peer, end.role.to_text());
    format!(
        r#"# An endpoint with one peer and one stream. Run it with `hawser endpoint`.
# File names start from this directory.

# For Prometheus and health checks, over TCP.
metrics = "127.0.0.1:{metrics}"

# This end's private key.
key = {{ file = "keys/{name}.key" }}

# The connection to the other end. All its streams share its paths, in both directions.
[[peer]]
name = "{peer}"

# One end is the initiator, which starts the handshake, and the other is the responder.
# Either may send. In a port, the centre is the initiator, as `hawser fleet` writes it.
role = "{role}"

# The same at both ends, and no other connection's on the same relays.
id = {CONNECTION}

# The other end's public key.
public_key = "{public_key}"

# Both ends run on this machine, so they read one clock. The ends verify that. When you move one to
# another machine, remove this line at both ends and state each path's min_delay.
same_host = true

# A process with a higher generation takes the connection over from one with a lower.
#generation = 1

# How often an idle connection sends a packet on each path.
#keep_alive = "250ms"

# For each further stream, add a send table at one end and a receive table at the other, with the
# same name.
{stream}

# One to eight paths follow, in the same order at both ends.
#   rate       what this end may send on its hop, for all the streams together
#   relays     the path's pool, by address or DNS name; both ends list the same relays
#   token      admits this end to the pool; it lasts a year, and `hawser token` issues the next
#   min_delay  the least one-way delay from end to end. Between machines, measure and state it,
#              or a long cut of the fastest path makes the slower ones useless. Never overstate it
#   interface  keeps the path on its own link, whatever the routing table says
"#
    )
}

fn stream_text(direction: Direction, port: u16) -> String {
    let application = match direction {
        Direction::Send => format!(
            r#"# The application sends its datagrams here.
gateway = "127.0.0.1:{port}"

# When the paths are full, a "high" stream goes before a "normal" one, and that before a "low" one.
#priority = "normal"

# What goes on which path; docs/configuration.md has the choices.
#policy = "proportional""#
        ),
        Direction::Receive => format!(
            r#"# The application's datagrams come out here, in order.
gateway = "127.0.0.1:{port}"

# Put a header before each, with its number and deadline, and report losses in band.
#framed = true"#
        ),
    };
    format!(
        r#"[[peer.{direction}]]
name = "video"

# A message is delivered within this time of being sent, or reported lost.
deadline = "60ms"

{application}"#
    )
}

fn two_way_text(direction: Direction, port: u16) -> String {
    let key = match direction {
        Direction::Send => "# Clients send their requests here, and get the replies.\nlisten",
        Direction::Receive => "# The server that gets the requests.\nforward_to",
    };
    format!(
        r#"[[peer.two_way]]
name = "service"

# For a request, and again for its reply.
deadline = "60ms"

{key} = "127.0.0.1:{port}""#
    )
}

fn path_text(index: usize, end: &str, port: u16) -> String {
    let (path, rate, min_delay) = PATHS[index];
    let rate = rate.to_text();
    format!(
        r#"
[[peer.path]]
name = "{path}"
rate = "{rate}"
relays = ["127.0.0.1:{port}"]
token = {{ file = "keys/{end}-{path}.pass" }}
#min_delay = "{min_delay}"
#interface = "eth{index}"
"#
    )
}
