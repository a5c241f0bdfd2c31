//! Counters and estimates for operators. Counters continue across epochs.

use std::net::SocketAddr;

use hawser_codec::Work;
use hawser_schedule::PathState;
use hawser_trunk::Obstacle;
use hawser_wire::{Rate, StreamId, TimeDelta};

use crate::{Delays, Epoch};

/// A connection's counters and estimates.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ConnectionStats {
    /// Whether a handshake is complete.
    pub connected: bool,
    /// The console that is in control, as the application was last told.
    pub controller: Option<hawser_wire::Console>,
    /// Whether this is a console that is not in control, and that the responder answers.
    pub standing_by: bool,
    /// Whether recent packets from the peer are arriving.
    pub link_up: bool,
    /// Whether it has nothing to send, and so sends only keep-alives.
    pub idle: bool,
    /// Whether what it sends would still meet the delivery target if any one working path failed.
    pub survives_a_cut: bool,
    /// How much the clock bound may overestimate a message's age.
    pub clock_uncertainty: Option<TimeDelta>,
    /// Whether the samples have contradicted a `min_delay` or a `clock_error`.
    pub clock_claim_dropped: bool,
    /// The work of decoding and delivery.
    pub work: Work,
    /// Packets, and equations already in a decoder, that were dropped to bound that work.
    pub over_budget: u64,
    /// Each path, in the order of the configuration.
    pub paths: Vec<PathStats>,
    /// The streams that this end sends.
    pub senders: Vec<SendStats>,
    /// The streams that it receives.
    pub receivers: Vec<RecvStats>,
}

impl ConnectionStats {
    /// The bytes that this end has sent and received on metered paths.
    pub fn metered_bytes(&self) -> u64 {
        self.paths.iter().filter(|it| it.metered).map(|it| it.send.bytes + it.recv.bytes).sum()
    }
}

/// The counters of a stream that this end sends.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SendStats {
    /// Which stream.
    pub stream: StreamId,
    /// Its epoch, while it has one.
    pub epoch: Option<Epoch>,
    /// Messages that got a number.
    pub sent: u64,
    /// Numbered messages that were not sent, because they were too old or no path had capacity.
    pub shed: u64,
    /// Those of them that were not sent because this end was overloaded.
    pub paused: u64,
    /// Messages that the peer has confirmed as received in time.
    pub received: u64,
    /// Messages that are only known to have gone into the peer's gateway socket or tunnel in time.
    pub passed_on: u64,
    /// Confirmed messages that the peer may yet name as late. They are in no other count until then.
    pub unchecked: u64,
    /// Messages that the peer has confirmed as lost, the shed ones included.
    pub lost: u64,
    /// Messages whose epoch ended before the peer had confirmed either.
    pub unconfirmed: u64,
    /// Those of them whose epoch a change of desk or crane has ended.
    pub abandoned: u64,
    /// Those of the unconfirmed ones that had arrived, and were `unchecked` when their epoch ended or their stream fell idle.
    pub never_checked: u64,
    /// Those of the shed messages that a switchboard never got, and only numbered.
    pub lost_upstream: u64,
    /// Messages that a cut would have lost, because they were beyond the largest burst.
    pub over_burst: u64,
    /// The bytes of the messages.
    pub message_bytes: u64,
    /// The peer has refused the stream.
    pub refused: bool,
    /// The reason is not the name, but that the deadline would cut the peer's steady latency.
    pub deadline_too_short: bool,
    /// One more cut would break the promise for what it has lately sent.
    pub is_exposed: bool,
    /// A reason is that it has lately exceeded its largest burst.
    pub is_bursty: bool,
    /// What its application was last told, in this epoch.
    pub target: Option<crate::TargetRate>,
}

/// The counters of a stream that this end receives. Every message number that it has reported is
/// counted in exactly one of `received` and `lost`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RecvStats {
    /// Which stream.
    pub stream: StreamId,
    /// Its epoch, while it has one.
    pub epoch: Option<Epoch>,
    /// Delivered messages.
    pub received: u64,
    /// Packets of the stream that no path brought in time, and that FEC recovered. A long message has several.
    /// Each is counted one deadline later, when it is clear that a repair had not merely overtaken it.
    pub repaired: u64,
    /// Messages reported lost.
    pub lost: u64,
    /// Those of them that were lost while this end had paused the stream, because it was overloaded.
    pub paused: u64,
    /// Packets that never came, and messages that came too late. Where each message is one packet, the rest of
    /// `lost` was shed by the sender.
    pub given_up: u64,
    /// This end has refused the stream, because the sender's deadline would cut its steady latency.
    pub deadline_too_short: bool,
    /// The latency of delivered messages, by the clock bound.
    pub delays: Delays,
}

/// The counters and estimates of one path.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PathStats {
    /// Why the path does not work, if this end can tell.
    pub obstacle: Option<Obstacle>,
    /// The relay or peer in use.
    pub next_hop: Option<SocketAddr>,
    /// Whether either end has said that its bytes cost money.
    pub metered: bool,
    /// From this end to the peer.
    pub send: SendPathStats,
    /// From the peer to this end.
    pub recv: RecvPathStats,
}

/// What this end sends on one path, and what the peer reports of it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SendPathStats {
    /// The path's state.
    pub state: PathState,
    /// For how long it has been failing, or zero.
    pub failing_for: TimeDelta,
    /// Bytes of every kind, with IP and UDP headers.
    pub bytes: u64,
    /// Sources sent.
    pub sources: u64,
    /// Repairs sent, with filler.
    pub repairs: u64,
    /// Hop receipts sent.
    pub hop_receipts: u64,
    /// How often it has raised [`Alarm::StreamDropped`](crate::Alarm).
    pub dropped_streams: u64,
    /// How often it has raised [`Alarm::RelaySick`](crate::Alarm).
    pub sick_relays: u64,
    /// The recent packet loss rate, before FEC.
    pub loss: f64,
    /// The recent mean length of a loss burst, in packets.
    pub burst: f64,
    /// The one-way delay, by the receiver's clock bound.
    pub delay: TimeDelta,
    /// The rate that the congestion controller allows. It is never above the configured rate.
    pub rate: Rate,
    /// The largest packet that is known to pass, in bytes, if the path drops larger ones although
    /// its configured MTU allows them.
    pub mtu: Option<u16>,
    /// ECN has passed its test on this end's own hop.
    pub uses_ecn: bool,
}

/// What arrives on one path.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RecvPathStats {
    /// Whether packets from the peer are arriving on this path.
    pub heard: bool,
    /// Whether the relay is in quarantine, so that its recoded packets are ignored.
    pub quarantined: bool,
    /// How often a relay on this path has been quarantined.
    pub quarantines: u64,
    /// Bytes of every kind, with IP and UDP headers.
    pub bytes: u64,
    /// Packets from the peer that arrived.
    pub arrived: u64,
    /// Packets that arrived with the ECN mark CE, "congestion experienced", from either hop.
    pub ecn_marks: u64,
    /// Packets from the peer that were lost.
    pub missing: u64,
    /// Loss bursts.
    pub bursts: u64,
    /// The one-way delay, by the clock bound.
    pub delay: TimeDelta,
    /// Hop receipts from the relay that were used.
    pub hop_receipts: u64,
    /// Repair and recoded packets that arrived.
    pub repairs: u64,
    /// Repair and recoded packets that were innovative (increased the decoder's rank).
    pub useful_repairs: u64,
    /// Repair and recoded packets that included a symbol already past its deadline.
    pub late_repairs: u64,
}
