//! Every counter that a service shows, declared once.
//!
//! A declaration gives the counter's name in JSON, its metric, its help text, and where each
//! [`Kind`] reads it. The struct, its sums and its Prometheus samples follow from that.

use hawser::Direction;
use hawser::stats::Failures;
use hawser_proto::{ConnectionStats, RecvPathStats, RecvStats, SendPathStats, SendStats};
use serde::{Deserialize, Serialize};

use crate::relay::RelaySnapshot;

/// One counter's value, as Prometheus gets it.
pub(super) struct Sample {
    pub metric: &'static str,
    /// Tells apart the counters that share a metric.
    pub label: Option<(&'static str, &'static str)>,
    pub help: &'static str,
    pub value: u64,
    /// The kinds that have this counter.
    pub kinds: &'static [Kind],
}

/// What has a counter: the sending or the receiving side of an endpoint, or a relay.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Sender,
    Receiver,
    Relay,
}

/// The statistics that counters are read from, for each [`Kind`].
#[derive(Clone, Copy)]
pub(super) enum Source<S, R, Y = ()> {
    Sender(S),
    Receiver(R),
    Relay(Y),
}

macro_rules! counters {
    (
        $(#[$doc:meta])*
        pub struct $name:ident from $stats:pat => $source:ty;
        $(
            #[doc = $help:literal]
            $field:ident as $metric:literal $([$label:literal = $value:literal])?
                { $($kind:ident: $read:expr),+ }
        )*
    ) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(default)]
        #[non_exhaustive]
        pub struct $name {
            $(#[doc = $help] pub $field: u64,)*
        }

        #[allow(unused_variables, dead_code, reason = "not every set uses every part")]
        impl $name {
            pub(super) fn read(source: $source) -> Self {
                Self { $($field: match source { $(Source::$kind($stats) => $read,)+ _ => 0 },)* }
            }

            /// The increase since `earlier`. It is never negative: a late packet takes back a
            /// path's loss, and Prometheus would take a decrease for a restart.
            pub fn since(&self, earlier: &Self) -> Self {
                Self { $($field: self.$field.saturating_sub(earlier.$field),)* }
            }

            pub(super) fn add(&mut self, more: &Self) {
                $(self.$field += more.$field;)*
            }

            pub(super) fn samples(&self) -> Vec<Sample> {
                vec![$(Sample {
                    metric: $metric,
                    label: None$(.or(Some(($label, $value))))?,
                    help: $help.trim(),
                    value: self.$field,
                    kinds: &[$(Kind::$kind),+],
                },)*]
            }
        }
    };
}

counters! {
    /// What became of a stream's messages. Once the last one's deadline has passed, a sender's `sent`
    /// equals its receiver's `received + lost`.
    pub struct Messages from (stats, failures) =>
        Source<(&SendStats, Failures), (&RecvStats, Failures)>;

    /// Messages that the sender accepted and numbered.
    sent as "sent_messages_total" { Sender: stats.sent }
    /// The bytes of the messages that the sender accepted.
    sent_bytes as "sent_bytes_total" { Sender: stats.message_bytes }
    /// Numbered messages that were not sent, being too old or more than the paths carry.
    shed as "shed_messages_total" { Sender: stats.shed }
    /// Messages that were shed or lost because this end was overloaded and had paused the stream.
    paused as "paused_messages_total" { Sender: stats.paused, Receiver: stats.paused }
    /// Messages that a cut would have lost, because they were beyond the largest burst.
    over_burst as "over_burst_messages_total" { Sender: stats.over_burst }
    /// Messages that the sender did not accept, and so did not number.
    refused as "refused_messages_total" { Sender: failures.refused }
    /// Messages that the receiver has taken in time, from a ring or the library.
    peer_received as "sent_outcomes_total" ["outcome" = "received"] { Sender: stats.received }
    /// Messages that left the receiver in time through a gateway, a tunnel or a host, whose reader confirms nothing.
    passed_on as "sent_outcomes_total" ["outcome" = "passed_on"] { Sender: stats.passed_on }
    /// Messages that the receiver has confirmed as lost.
    peer_lost as "sent_outcomes_total" ["outcome" = "lost"] { Sender: stats.lost }
    /// Messages whose epoch ended before the receiver had confirmed either.
    unconfirmed as "sent_outcomes_total" ["outcome" = "unconfirmed"] { Sender: stats.unconfirmed }
    /// Unconfirmed messages whose epoch a change of desk or crane ended.
    abandoned as "abandoned_messages_total" { Sender: stats.abandoned }

    /// Messages that arrived at this endpoint in time.
    received as "messages_total" ["outcome" = "received"] { Receiver: stats.received }
    /// Messages that did not arrive in time.
    lost as "messages_total" ["outcome" = "lost"] { Receiver: stats.lost }
    /// Packets that no path brought in time, and that FEC recovered.
    repaired as "repaired_packets_total" { Receiver: stats.repaired }

    /// Messages that arrived in time, but could not be given to the application.
    undelivered as "delivery_failures_total" ["reason" = "undelivered"] { Receiver: failures.lost }
    /// Messages that were given to the application, and then reported late.
    late as "delivery_failures_total" ["reason" = "late"] { Receiver: failures.late }
    /// Messages that were sent to a gateway address at which nothing listens.
    unreachable as "delivery_failures_total" ["reason" = "unreachable"]
        { Receiver: failures.unreachable }
    /// Packets that the tunnel dropped, because the peer may not send from their source address.
    not_allowed as "delivery_failures_total" ["reason" = "not_allowed"]
        { Receiver: failures.not_allowed }
}

counters! {
    /// What belongs to a whole connection, and to none of its streams or paths.
    pub struct ConnectionCounts from stats => Source<(), &ConnectionStats>;

    /// Packets and equations that were dropped because they would take too much of the thread.
    over_budget as "over_budget_total" { Receiver: stats.over_budget }
    /// Bytes sent and received on metered paths, with IP and UDP headers.
    metered_bytes as "metered_bytes_total" { Receiver: stats.metered_bytes() }
}

counters! {
    /// What went over a path in one direction, for all of a connection's streams.
    pub struct PathCounts from path => Source<&SendPathStats, &RecvPathStats>;

    /// Bytes sent or received, with IP and UDP headers.
    bytes as "path_bytes_total" { Sender: path.bytes, Receiver: path.bytes }
    /// Source symbols sent.
    sources as "path_sources_total" { Sender: path.sources }
    /// Repair symbols sent, or repair and recoded symbols received.
    repairs as "path_repairs_total" { Sender: path.repairs, Receiver: path.repairs }
    /// Received repair symbols that increased the decoder's rank.
    useful_repairs as "path_useful_repairs_total" { Receiver: path.useful_repairs }
    /// Received repair symbols that included a symbol past its deadline.
    late_repairs as "path_late_repairs_total" { Receiver: path.late_repairs }
    /// Hop receipts sent to the relay, or received from it. They flow only on a lossy hop.
    hop_receipts as "path_hop_receipts_total"
        { Sender: path.hop_receipts, Receiver: path.hop_receipts }
    /// The peer's packets that arrived.
    arrived as "path_arrived_total" { Receiver: path.arrived }
    /// The peer's packets that were lost.
    missing as "path_missing_total" { Receiver: path.missing }
    /// Bursts of packet loss.
    bursts as "path_bursts_total" { Receiver: path.bursts }
    /// Packets that arrived with the ECN mark CE.
    ecn_marks as "path_ecn_marks_total" { Receiver: path.ecn_marks }
    /// The times that the path's relay was proved to send false symbols, and was quarantined.
    quarantines as "path_quarantines_total" { Receiver: path.quarantines }
    /// The alarms that the path drops one stream and passes the others.
    dropped_streams as "path_dropped_streams_total" { Sender: path.dropped_streams }
    /// The alarms that a relay of the path was slow or lost much, and was left.
    sick_relays as "path_sick_relays_total" { Sender: path.sick_relays }
}

counters! {
    /// What a relay has sent.
    pub struct RelayCounts from relay => Source<(), (), &RelaySnapshot>;

    /// Datagrams forwarded, in both directions.
    forwarded as "relay_forwarded_total" { Relay: relay.protocol.forwarded }
    /// Recoded datagrams added.
    recoded as "relay_recoded_total" { Relay: relay.protocol.recoded }
    /// Bytes forwarded and added.
    bytes as "relay_bytes_total" { Relay: relay.protocol.bytes }
    /// Batches that were forwarded without recoding, because the relay was behind.
    shed_batches as "relay_shed_batches_total" { Relay: relay.shed_batches }
    /// Packets that were forwarded without recoding, because their connection was over its work budget.
    over_budget as "relay_over_budget_total" { Relay: relay.protocol.over_budget }
}

impl From<Direction> for Kind {
    fn from(direction: Direction) -> Self {
        match direction {
            Direction::Send => Self::Sender,
            Direction::Receive => Self::Receiver,
        }
    }
}

impl Messages {
    /// The messages whose outcome this end knows.
    pub(super) fn numbered(&self) -> u64 {
        self.sent + self.received + self.lost
    }
}
