//! Settings that a program states in code. They get the same checks and errors as a file's.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use hawser_proto::{Delivery, Policy, Priority, PrivateKey, PublicKey, Rate, Role, Token};

use super::error::{ConfigError, Table};
use super::file::{ConsoleEntry, DEFAULT_RATE, PathEntry, PeerEntry, RelayEntry, Secret};
use super::host::{Host, System};
use super::resolver::Resolver;
use super::settings::{Direction, PeerSettings, StreamSettings};

/// Builds the settings of the connection to one peer. Each method is a key of a `[[peer]]` table in
/// `docs/configuration.md`. The values are checked by [`add_peer`](crate::Endpoint::add_peer).
///
/// ```no_run
/// use hawser::{Endpoint, PathBuilder, PeerBuilder, Priority, Role, StreamBuilder};
///
/// let key = std::fs::read_to_string("crane.key")?.parse()?;
/// let public_key = std::fs::read_to_string("centre.public")?.parse()?;
/// let endpoint = Endpoint::new()?;
/// let centre = endpoint.add_peer(
///     PeerBuilder::new("centre", Role::Initiator, 7, &key, public_key)
///         .path(PathBuilder::connect("fibre", "10.1.0.1:7500"))
///         .path(PathBuilder::connect("5g", "10.2.0.1:7500").rate(20_000_000))
///         .stream(StreamBuilder::send("video"))
///         .stream(StreamBuilder::send("status").priority(Priority::High))
///         .stream(StreamBuilder::receive("commands")),
/// )?;
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
#[derive(Clone, Debug)]
#[must_use]
pub struct PeerBuilder {
    entry: PeerEntry,
    paths: Vec<PathBuilder>,
    streams: Vec<StreamSettings>,
}

/// Builds one path of a [`PeerBuilder`].
#[derive(Clone, Debug)]
#[must_use]
pub struct PathBuilder {
    entry: PathEntry,
    /// As it was given. It may be a DNS name.
    listen: Option<String>,
}

/// Builds the settings of one stream.
#[derive(Clone, Debug)]
#[must_use]
pub struct StreamBuilder(StreamSettings);

impl PeerBuilder {
    /// A peer with no paths and no streams. `name` is only used at this end. `key` is this end's, and `public_key` is the peer's. The
    /// two ends have the same `id` and different roles.
    pub fn new(name: &str, role: Role, id: u32, key: &PrivateKey, public_key: PublicKey) -> Self {
        let key = Some(Secret::Inline(key.clone()));
        let entry = PeerEntry { key, ..PeerEntry::new(name, role, id, public_key) };
        Self { entry, paths: Vec::new(), streams: Vec::new() }
    }

    /// The responder's end of a connection that any of several [consoles](Self::console) may control.
    pub fn for_consoles(name: &str, id: u32, key: &PrivateKey) -> Self {
        let mut peer = Self::new(name, Role::Responder, id, key, key.public());
        peer.entry.public_key = None;
        peer
    }

    /// Lists a console that may control the responder. The responder and each console list them all alike.
    /// `number` is 0 to 7, and is also in that console's tokens. The first that is listed gets control at the start.
    pub fn console(mut self, number: u8, name: &str, public_key: PublicKey) -> Self {
        self.entry.consoles.push(ConsoleEntry {
            second_public_key: None,
            name: name.to_owned(),
            public_key,
            number: Some(number),
        });
        self
    }

    /// At a console that is no standby: it takes the crane by itself after the crane's first start and each boot.
    // Off by default: `PeerEntry::take_waiting` says why, and when to turn it on.
    pub fn take_waiting(mut self, take_waiting: bool) -> Self {
        self.entry.take_waiting = take_waiting;
        self
    }

    /// At a console: whether it leaves a crane that waits for a take to another. By default all but the first do.
    pub fn standby(mut self, standby: bool) -> Self {
        self.entry.standby = Some(standby);
        self
    }

    /// At the responder: lets a standby take over by itself once the controller has been silent for this long.
    // Off by default: `PeerEntry::takeover_after` says why, and when to turn it on. See
    // journal/decisions/handover.md.
    pub fn takeover_after(mut self, silence: Duration) -> Self {
        self.entry.takeover_after = Some(silence.into());
        self
    }

    /// Where a responder saves a release, and each end its peer's generation, so that a boot undoes neither. By
    /// default it is systemd's `StateDirectory`, if the service has one.
    pub fn state_directory(mut self, directory: impl AsRef<Path>) -> Self {
        self.entry.state_directory = Some(directory.as_ref().to_owned());
        self
    }

    /// The interval between packets on an idle connection.
    pub fn keep_alive(mut self, interval: Duration) -> Self {
        self.entry.keep_alive = Some(interval.into());
        self
    }

    /// Among streams of one priority, an overloaded thread gives up those of the least important peer first.
    pub fn importance(mut self, importance: i16) -> Self {
        self.entry.importance = Some(importance);
        self
    }

    /// A higher generation takes the connection over from a lower.
    pub fn generation(mut self, generation: u32) -> Self {
        self.entry.generation = Some(generation);
        self
    }

    /// Claims that this host's wall clock is within this much of true time.
    // Off by default: `PeerEntry::clock_error` says why, and when to turn it on. See
    // journal/decisions/clock-claims.md.
    pub fn clock_error(mut self, error: Duration) -> Self {
        self.entry.clock_error = Some(error.into());
        self
    }

    /// Claims that both ends run on one host.
    // Off by default: `PeerEntry::same_host` says why, and when to turn it on. See
    // journal/decisions/clock-claims.md.
    pub fn same_host(mut self) -> Self {
        self.entry.same_host = true;
        self
    }

    /// Adds a path. Both ends add theirs in the same order.
    pub fn path(mut self, path: PathBuilder) -> Self {
        self.paths.push(path);
        self
    }

    /// Adds a stream.
    pub fn stream(mut self, stream: StreamBuilder) -> Self {
        self.streams.push(stream.0);
        self
    }

    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn build(self) -> Result<PeerSettings, ConfigError> {
        self.build_with_warnings().map(|(peer, _)| peer)
    }

    /// Looks up the names and checks every value, as for a file: a relay or a path that cannot be used
    /// today is left out, and is among the warnings. This blocks for as long as the DNS takes.
    pub(crate) fn build_with_warnings(
        mut self,
    ) -> Result<(PeerSettings, Vec<ConfigError>), ConfigError> {
        let (host, pools) = (&System::beside(Path::new("")), &BTreeMap::new());
        let table = Table::of_peer(&self.entry.name);
        let paths = self.paths.into_iter().map(|path| path.resolve(host, &table));
        self.entry.paths = paths.collect::<Result<_, _>>()?;
        let mut resolver =
            Resolver { shared_interface: false, host, key: None, pools, warnings: Vec::new() };
        let peer = resolver.peer(&self.entry, self.streams)?;
        peer.validate()?;
        Ok((peer, resolver.warnings))
    }
}

impl PathBuilder {
    /// A path through one of a pool's relays, each given as `"host:port"`. Both ends list the same relays,
    /// written alike. The token is from `hawser token`.
    pub fn relays(name: &str, relays: impl IntoIterator<Item: ToString>, token: Token) -> Self {
        let relays =
            relays.into_iter().map(|it| RelayEntry { name: None, address: it.to_string() });
        let mut path = Self::new(name, token.claims().rate);
        path.entry.relays = Some(relays.collect());
        path.entry.token = Some(Secret::Inline(token));
        path
    }

    /// Adds a relay with a name to a path of [`relays`](Self::relays). The two ends can then reach it at
    /// different addresses.
    pub fn named_relay(mut self, name: &str, address: impl ToString) -> Self {
        let relay = RelayEntry { name: Some(name.to_owned()), address: address.to_string() };
        self.entry.relays.get_or_insert_default().push(relay);
        self
    }

    /// A path with no relay, to a peer that listens at `"host:port"`.
    pub fn connect(name: &str, address: impl ToString) -> Self {
        let mut path = Self::new(name, DEFAULT_RATE);
        path.entry.connect = Some(address.to_string());
        path
    }

    /// A path with no relay, on which the peer connects to this host at `"address:port"`.
    pub fn listen(name: &str, address: impl ToString) -> Self {
        Self { listen: Some(address.to_string()), ..Self::new(name, DEFAULT_RATE) }
    }

    /// The most that the connection may send on this end's hop, in bits per second.
    pub fn rate(mut self, bits_per_second: u64) -> Self {
        self.entry.rate = Some(Rate(bits_per_second));
        self
    }

    /// The MTU of this end's hop.
    pub fn mtu(mut self, mtu: u16) -> Self {
        self.entry.mtu = Some(mtu);
        self
    }

    /// Claims the minimum one-way delay from initiator to responder, and by default also back.
    // Off by default: `PathEntry::min_delay` says why, and when to turn it on. See
    // journal/decisions/clock-claims.md.
    pub fn min_delay(mut self, delay: Duration) -> Self {
        self.entry.min_delay = Some(delay.into());
        self
    }

    /// Claims the minimum one-way delay from responder to initiator.
    pub fn min_delay_back(mut self, delay: Duration) -> Self {
        self.entry.min_delay_back = Some(delay.into());
        self
    }

    /// Says that its bytes cost money, so that it carries only what the promise needs.
    // Off by default: `PathEntry::metered` says why, and when to turn it on. See
    // journal/decisions/metered-paths.md.
    pub fn metered(mut self) -> Self {
        self.entry.metered = Some(true);
        self
    }

    /// The local address to send from.
    pub fn bind(mut self, address: IpAddr) -> Self {
        self.entry.bind = Some(address);
        self
    }

    /// Says that the path is meant to leave by the same interface as others that say so.
    // Off by default: `PathEntry::shared_interface` says why, and when to turn it on. See
    // journal/decisions/modems.md.
    pub fn shared_interface(mut self) -> Self {
        self.entry.shared_interface = Some(true);
        self
    }

    /// The network interface to send through.
    pub fn interface(mut self, name: &str) -> Self {
        self.entry.interface = Some(name.to_owned());
        self
    }

    /// The DSCP to mark datagrams with, 0 to 63.
    // Off by default: `PathEntry::dscp` says why, and when to turn it on. No journal entry is about
    // it.
    pub fn dscp(mut self, dscp: u8) -> Self {
        self.entry.dscp = Some(dscp);
        self
    }

    /// Whether datagrams are sent as ECN-capable, which is the default. Some networks drop those.
    pub fn ecn(mut self, ecn: bool) -> Self {
        self.entry.ecn = Some(ecn);
        self
    }

    fn new(name: &str, rate: Rate) -> Self {
        Self { entry: PathEntry::new(name, rate), listen: None }
    }

    fn resolve(self, host: &impl Host, peer: &Table) -> Result<PathEntry, ConfigError> {
        let Some(text) = self.listen else { return Ok(self.entry) };
        // The least, as at the end that connects.
        let found = host.look_up(&text).ok().and_then(|addresses| addresses.into_iter().min());
        let message =
            format!("`{text}` is no address; write \"address:port\", as in \"0.0.0.0:7400\"");
        let listen =
            found.ok_or_else(|| peer.entry("path", &self.entry.name).error("listen", message))?;
        Ok(PathEntry { listen: Some(listen), ..self.entry })
    }
}

impl StreamBuilder {
    /// A stream to the peer, which must have a receive stream of this name.
    pub fn send(name: &str) -> Self {
        Self(StreamSettings::new(name, Direction::Send))
    }

    /// A stream from the peer, which must have a send stream of this name.
    pub fn receive(name: &str) -> Self {
        Self(StreamSettings::new(name, Direction::Receive))
    }

    /// The latency limit, from send to delivery. The default is 60 ms. If the ends differ, the shorter holds.
    pub fn deadline(self, deadline: Duration) -> Self {
        Self(StreamSettings { deadline: deadline.into(), ..self.0 })
    }

    /// Makes a receive stream hand over each message as soon as it has arrived, so that a lost message
    /// holds up no other. Each number is still delivered in time or reported as lost, exactly once.
    // Off by default: `Delivery::Unordered` says why, and when to turn it on. See
    // journal/decisions/library.md.
    pub fn unordered(self) -> Self {
        Self(StreamSettings { delivery: Delivery::Unordered, ..self.0 })
    }

    /// Makes a receive stream hold each message until it has this [age](crate::Message::age), as a jitter
    /// buffer does. It must be at least 2 ms below the deadline. The stream is then ordered.
    // Off by default: `Delivery::Steady` says why, and when to turn it on. See journal/decisions/library.md.
    pub fn steady_latency(self, latency: Duration) -> Self {
        Self(StreamSettings { delivery: Delivery::Steady(latency.into()), ..self.0 })
    }

    /// Which send streams go first when the paths are full.
    pub fn priority(self, priority: Priority) -> Self {
        Self(StreamSettings { priority, ..self.0 })
    }

    /// What a send stream puts on which path.
    pub fn policy(mut self, policy: Policy) -> Self {
        self.0.redundancy.policy = Some(policy);
        self
    }

    /// The share of a send stream's messages that may miss the deadline with one path cut.
    // Off by default: `SendEntry::target_miss` says why, and when to turn it on. See
    // journal/decisions/redundancy-that-sets-itself.md.
    pub fn target_miss(mut self, share: f64) -> Self {
        self.0.redundancy.target_miss = Some(share);
        self
    }

    /// The most bytes that a send stream puts on the wire for each byte of messages.
    // Off by default: `SendEntry::budget` says why, and when to turn it on. See
    // journal/decisions/redundancy-that-sets-itself.md.
    pub fn budget(mut self, ratio: f64) -> Self {
        self.0.redundancy.budget = Some(ratio);
        self
    }

    /// Whether a short, lossy hop repairs what its far side says that it lacks of a send stream. By default it does.
    pub fn hop_receipts(mut self, is_on: bool) -> Self {
        self.0.redundancy.hop_receipts = Some(is_on);
        self
    }

    #[cfg_attr(feature = "internals", visibility::make(pub), doc(hidden))]
    pub(crate) fn settings(self) -> StreamSettings {
        self.0
    }
}
