//! Every metric's name, help text and source. The counters' are in [`counters`](super::counters). A test holds
//! `monitoring/metrics.txt` to them.
//!
//! Most figures come twice: as `hawser_X` for the whole endpoint, and as `hawser_peer_X` or `hawser_stream_X` for each of
//! the worst peers, or for each of their streams. Every crane has the few `hawser_crane_X`.

mod families;

use hawser::Direction;
use hawser::config::text::Text;
use hawser::stats::ServiceSeconds;
pub(super) use prometheus_client::encoding::prometheus_text::CONTENT_TYPE;

use self::families::{Families, Labels, Value};
use super::counters::{Kind, Sample};
use super::status::{
    DIRECTIONS, EndpointStatus, PathFigures, PathState, PeerStatus, RelayStatus, Service, Status,
    StreamSeconds, StreamStatus,
};
use crate::diagnosis::Fault;

/// The counters of a path that a peer has only in its status, to keep the number of series down.
const ONLY_AS_TOTALS: [&str; 1] = ["path_hop_receipts_total"];

/// So many of the `worst` peers get all their series.
pub(super) fn render(status: &Status, worst: usize) -> String {
    let mut families = Families::default();
    let mut page = Page { families: &mut families, prefix: "hawser_", labels: Labels::new() };
    let kind = match &status.service {
        Service::Endpoint(endpoint) => page.endpoint(endpoint, worst),
        Service::Relay(relay) => page.relay(relay),
    };
    page.with("kind", kind).with("version", &status.version).put("info", "Always 1.", 1_u64);
    page.put("uptime_seconds", "Time since it started.", status.uptime_s);
    for (way, count) in [("in", status.datagrams_received), ("out", status.datagrams_sent)] {
        page.with("direction", way).put("datagrams_total", "Datagrams on the paths.", count);
    }
    for (reason, count) in &status.datagrams_dropped {
        page.with("reason", reason).put("dropped_datagrams_total", "Datagrams dropped.", *count);
    }
    families.into_text()
}

/// Collects samples, and gives each of them the prefix and the labels.
struct Page<'a> {
    families: &'a mut Families,
    prefix: &'static str,
    labels: Labels,
}

impl Page<'_> {
    fn relay(&mut self, relay: &RelayStatus) -> &'static str {
        for (state, count) in
            [("active", relay.active_connections), ("standby", relay.standby_connections)]
        {
            self.with("state", state).put(
                "relay_connections",
                "Connections with a session at this relay.",
                count,
            );
        }
        self.put(
            "relay_draining",
            "1 while it asks its connections to move.",
            u64::from(relay.draining),
        );
        self.counters(Kind::Relay, &relay.counts.samples());
        "relay"
    }

    fn endpoint(&mut self, endpoint: &EndpointStatus, worst: usize) -> &'static str {
        self.put("peers", "Peers held.", endpoint.connections);
        let help = "1 while it gives its cranes away, and takes none over.";
        self.put("draining", help, u64::from(endpoint.draining));
        let unheard = endpoint.peers.iter().filter(|it| it.is_unused() && !it.link_up);
        let help = "Desks that this host does not hear, or hosts that this desk does not, with no crane between them.";
        self.put("unheard_unused_peers", help, unheard.count());
        for (direction, count) in DIRECTIONS.into_iter().zip([endpoint.senders, endpoint.receivers])
        {
            self.with("direction", direction.name()).put("streams", "Streams held.", count);
            // A counter that both directions have is one series.
            let mut samples = endpoint.messages.samples();
            samples.retain(|sample| sample.kinds[0] == direction.into());
            self.counters(direction.into(), &samples);
        }
        self.counters(Kind::Receiver, &endpoint.counts.samples());
        for trouble in Fault::OF_STREAMS {
            let help =
                "Streams that have the trouble, without the outages and misses of minor ones.";
            let count = endpoint.alerts.get(&trouble).copied().unwrap_or(0);
            self.with("trouble", trouble.name()).put("troubled_streams", help, count);
        }
        self.seconds(endpoint.seconds);
        let help = "The time for which the alarm overloaded has stood, summed over the threads.";
        self.put("overloaded_seconds_total", help, endpoint.overloaded_s);
        let help = "The proven bound on a message's age when it was delivered.";
        self.put("delay_seconds", help, Value::Histogram(endpoint.delays.into()));
        self.clock(endpoint.clock_uncertainty_ms);
        self.maybe(
            "token_expiry_timestamp_seconds",
            "When the first token expires.",
            endpoint.tokens_expire,
        );
        for path in &endpoint.paths {
            let mut page = self.with("direction", path.direction.name());
            let mut page = page.with("path", &path.name);
            page.path(path.direction, &path.figures);
            for state in PathState::ALL {
                let count = path.states.get(&state).copied().unwrap_or(0);
                let help = "Peers, of those that are heard, whose path is in the state.";
                page.with("state", state.name()).put("path_peers", help, count);
            }
        }
        for peer in endpoint.peers.iter().filter(|it| !it.of_desk) {
            let mut page = Page { prefix: "hawser_crane_", ..self.with("peer", &peer.name) };
            page.with("role", &peer.role.to_text()).crane(peer);
        }
        for peer in endpoint.worst(worst) {
            Page { prefix: "hawser_peer_", ..self.with("peer", &peer.name) }.peer(peer);
        }
        "endpoint"
    }

    fn crane(&mut self, peer: &PeerStatus) {
        let controller = peer.controller.as_deref().unwrap_or_default();
        self.with("controller", controller).put("info", "Always 1.", 1_u64);
        let ServiceSeconds { good, bad, unavailable, standby } = peer.seconds;
        let all =
            [("good", good), ("bad", bad), ("unavailable", unavailable), ("standby", standby)];
        for (quality, seconds) in all {
            let help = "Seconds that were good, bad (an outage, or over 0.1% of a stream missed), unavailable (mostly an outage) or on standby.";
            self.with("id", &peer.id.to_string()).with("quality", quality).put(
                "seconds_total",
                help,
                seconds,
            );
        }
        self.put("incidents_total", "Incidents that are over.", peer.incidents);
        for (direction, lost) in DIRECTIONS.into_iter().zip([peer.sent_lost, peer.lost]) {
            let help =
                "Messages that missed their deadline, were refused, or were never confirmed.";
            self.with("direction", direction.name()).put("lost_messages_total", help, lost);
        }
        for path in &peer.paths {
            let bytes = path.send.figures.counts.bytes + path.receive.figures.counts.bytes;
            let help = "Bytes sent and received, with IP and UDP headers.";
            self.with("path", &path.name).put("bytes_total", help, bytes);
        }
    }

    fn peer(&mut self, peer: &PeerStatus) {
        self.put(
            "up",
            "1 while the peer is heard on any path.",
            u64::from(peer.link_up || peer.standing_by),
        );
        self.counters(Kind::Receiver, &peer.counts.samples());
        self.clock(peer.clock_uncertainty_ms);
        for direction in DIRECTIONS {
            let mut page = self.with("direction", direction.name());
            for path in &peer.paths {
                let (mut page, path) = (page.with("path", &path.name), path.one_way(direction));
                page.path(direction, &path.figures);
                let help = "1 for the state it is in.";
                page.with("state", path.state.name()).put("path_state", help, 1_u64);
            }
        }
        for stream in &peer.streams {
            let mut page = Page { prefix: "hawser_stream_", ..self.with("stream", &stream.name) };
            page.stream(stream);
            // An alert names the streams of the operator's file, if one of those has the trouble too.
            let named = || peer.streams.iter().filter(|it| !it.is_of_switchboard());
            let is_named =
                |trouble: Fault| named().flat_map(StreamStatus::alerts).any(|it| it == trouble);
            for trouble in
                stream.troubles.iter().filter(|&&it| !(stream.is_of_switchboard() && is_named(it)))
            {
                page.with("trouble", trouble.name()).put(
                    "trouble",
                    "1 for each trouble that it has.",
                    1_u64,
                );
            }
        }
    }

    fn stream(&mut self, stream: &StreamStatus) {
        self.counters(stream.direction.into(), &stream.messages.samples());
        self.seconds(stream.seconds);
        let help = "Of the last minute: the share of messages missed, or of time down if greater.";
        self.put("miss_ratio", help, stream.miss_ratio);
        let help =
            "The most that its application should send, counting only the bytes of messages.";
        self.maybe("target_bytes_per_second", help, stream.target_bits_per_s.map(|bits| bits / 8));
        let help = "The most that its application should send at once.";
        self.maybe("largest_burst_bytes", help, stream.largest_burst);
        let help = "At a sender, the share of the last second's messages that the receiver missed.";
        self.maybe("receiver_miss_ratio", help, stream.receiver_miss_ratio);
    }

    fn counters(&mut self, kind: Kind, samples: &[Sample]) {
        for sample in samples.iter().filter(|sample| sample.kinds.contains(&kind)) {
            let Some((label, value)) = sample.label else {
                self.put(sample.metric, sample.help, sample.value);
                continue;
            };
            // A metric has one help text, so it explains every value of the label.
            let family = samples.iter().filter(|other| other.metric == sample.metric);
            let parts = family.filter_map(|it| Some(format!("{}: {}", it.label?.1, it.help)));
            let help = Vec::from_iter(parts).join(" ");
            self.with(label, value).put(sample.metric, &help, sample.value);
        }
    }

    fn seconds(&mut self, StreamSeconds { up, down, standby }: StreamSeconds) {
        for (state, seconds) in [("up", up), ("down", down), ("standby", standby)] {
            let help = "The time that streams have spent in the state.";
            self.with("state", state).put("state_seconds_total", help, seconds);
        }
    }

    fn clock(&mut self, uncertainty_ms: Option<f64>) {
        let help = "How far the bound on a message's age may be above its true age, at worst.";
        self.maybe("clock_uncertainty_seconds", help, uncertainty_ms.map(|ms| ms / 1e3));
    }

    fn path(&mut self, direction: Direction, figures: &PathFigures) {
        let mut samples = figures.counts.samples();
        samples.retain(|it| self.prefix == "hawser_" || !ONLY_AS_TOTALS.contains(&it.metric));
        self.counters(direction.into(), &samples);
        self.maybe("path_loss_ratio", "The recent share lost, before repair.", figures.loss);
        self.maybe("path_burst_length", "The recent mean number lost in a row.", figures.burst);
        self.maybe("path_delay_seconds", "One-way delay.", figures.delay_ms.map(|ms| ms / 1e3));
    }

    fn with(&mut self, label: &'static str, value: &str) -> Page<'_> {
        let labels = self.labels.iter().cloned().chain([(label, value.to_owned().into())]);
        Page { families: self.families, prefix: self.prefix, labels: labels.collect() }
    }

    fn put(&mut self, name: &'static str, help: &str, value: impl Into<Value>) {
        self.families.add([self.prefix, name], help, self.labels.clone(), value.into());
    }

    fn maybe(&mut self, name: &'static str, help: &str, value: Option<impl Into<Value>>) {
        if let Some(value) = value {
            self.put(name, help, value);
        }
    }
}
