//! Every fault that a service can name.

use std::fmt;

#[cfg(doc)]
use hawser::stats::HostFault;
use hawser_proto::Alarm;
#[cfg(doc)]
use hawser_proto::Obstacle;
use serde::{Deserialize, Serialize};

macro_rules! faults {
    ($($(#[$doc:meta])* $fault:ident = $name:literal,)*) => {
        /// Something that is wrong. The same name is used in logs, in JSON and in metrics.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        #[non_exhaustive]
        pub enum Fault {
            $($(#[$doc])* #[serde(rename = $name)] $fault,)*
            /// A fault that only the release of the process that has named it knows.
            #[serde(other, rename = "unknown")]
            Unknown,
        }

        impl Fault {
            /// A fixed name for programs to match on.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$fault => $name,)*
                    Self::Unknown => "unknown",
                }
            }
        }
    };
}

faults! {
    // The states of a whole stream, worst first.
    /// The two ends' settings of a stream do not match: its name, or its deadline and steady latency.
    Unmatched = "unmatched",
    /// There is no epoch, or no path delivers anything from the other end.
    Down = "down",
    /// A gateway has had no message for its stream's `silent_after`.
    Silent = "silent",
    /// Nothing listens at a receiver's gateway, or is attached to its ring.
    NoListener = "no_listener",
    /// ICMP errors say that a receiver's messages do not get as far as its gateway's port.
    GatewayUnreachable = "gateway_unreachable",
    /// A desk has this crane, and gets nothing of it.
    DeskGetsNothing = "desk_gets_nothing",
    /// Over 0.1% of the last minute's messages missed the deadline.
    DeadlineMissed = "deadline_missed",
    /// It sends more than its target rate, so the paths that would remain after a cut could not carry it.
    OverTarget = "over_target",
    /// If one more path failed, over 0.1% would miss it.
    Exposed = "exposed",
    /// Several of the peer's paths leave this host by one interface, so one cut would take them all.
    SharedInterface = "shared_interface",
    /// A `min_delay`, `clock_error` or `same_host` has been contradicted, and is ignored.
    ClockClaim = "clock_claim",
    /// A path is not working.
    Degraded = "degraded",

    // The reasons why a path does not work, in order along the path.
    /// See [`HostFault::NoInterface`].
    NoInterface = "no_interface",
    /// See [`HostFault::InterfaceDown`].
    InterfaceDown = "interface_down",
    /// See [`HostFault::NoLocalAddress`].
    NoLocalAddress = "no_local_address",
    /// See [`HostFault::NoRoute`].
    NoRoute = "no_route",
    /// See [`HostFault::NoRoutingRule`].
    NoRoutingRule = "no_routing_rule",
    /// See [`HostFault::ReversePathFilter`].
    ReversePathFilter = "rp_filter",
    /// See [`HostFault::TunnelLoop`].
    TunnelLoop = "tunnel_loop",
    /// See [`HostFault::SendFails`].
    SendFails = "send_fails",
    /// See [`Obstacle::NoAddress`].
    NoAddress = "no_address",
    /// See [`Obstacle::NoRelay`].
    NoRelay = "no_relay",
    /// See [`Obstacle::NoContact`].
    NoContact = "no_contact",
    /// See [`Obstacle::WrongVersion`]. A relay also says it of a client.
    WrongVersion = "wrong_version",
    /// The path works in one direction only.
    OneWay = "one_way",
    /// See [`Obstacle::NoRoom`].
    NoRoom = "no_room",
    /// See [`Obstacle::NoPeer`].
    NoPeer = "no_peer",
    /// See [`Obstacle::Taken`].
    Taken = "taken",
    /// See [`Obstacle::NoHandshake`].
    NoHandshake = "no_handshake",
    /// See [`Obstacle::BadHandshake`].
    BadHandshake = "bad_handshake",
    /// See [`Obstacle::TooSlow`].
    TooSlow = "too_slow",
    /// See [`Obstacle::OldGeneration`].
    OldGeneration = "old_generation",
    /// See [`Obstacle::ControllerUnknown`]. It is an alarm too.
    ControllerUnknown = "controller_unknown",
    /// See [`Obstacle::MtuTooHigh`].
    MtuTooHigh = "mtu_too_high",
    /// The path is fast enough, but the clock bound cannot prove that, now or after a long cut.
    ClockUncertain = "clock_uncertain",

    /// A peer sends packets into the tunnel from an address that is not among its `allowed` ones.
    NotAllowed = "not_allowed",

    // The reasons why a relay refuses a client.
    /// The client's token is not from any of the relay's secrets.
    WrongToken = "wrong_token",
    /// The client's token has expired.
    ExpiredToken = "expired_token",
    /// The relay lists the client's token as revoked.
    RevokedToken = "revoked_token",

    // Single events, which are logged when they happen.
    /// The ports of two-way clients cannot be saved, or what was saved is damaged.
    PortsNotSaved = "ports_not_saved",
    /// An application has written rubbish into its ring.
    RingCorrupt = "ring_corrupt",
    /// A desk drives directly, and its host gets no copy for the watchers.
    CopyMissing = "copy_missing",
    /// A two-way entry turns new clients away.
    TooManyClients = "too_many_clients",
    /// See [`Alarm::MinDelayContradicted`].
    MinDelayContradicted = "min_delay_contradicted",
    /// See [`Alarm::ClockClaimContradicted`].
    ClockClaimContradicted = "clock_claim_contradicted",
    /// See [`Alarm::DriftExceeded`].
    DriftExceeded = "drift_exceeded",
    /// See [`Alarm::RelayQuarantined`].
    RelayQuarantined = "relay_quarantined",
    /// See [`Alarm::StreamDropped`].
    StreamDropped = "stream_dropped",
    /// See [`Alarm::RelaySick`].
    RelaySick = "relay_sick",
    /// See [`Alarm::PeerTaken`].
    PeerTaken = "peer_taken",
    /// See [`Alarm::Overloaded`]. A relay also says it of itself.
    Overloaded = "overloaded",
    /// See [`Alarm::PeerOverloaded`].
    PeerOverloaded = "peer_overloaded",
    /// See [`Alarm::DeadlineTooShort`].
    DeadlineTooShort = "deadline_too_short",
    /// See [`Alarm::StateNotSaved`].
    StateNotSaved = "state_not_saved",
}

impl Fault {
    /// The faults that are states of a whole stream, worst first.
    pub const OF_STREAMS: [Self; 12] = [
        Self::Unmatched,
        Self::Down,
        Self::Silent,
        Self::NoListener,
        Self::GatewayUnreachable,
        Self::DeskGetsNothing,
        Self::DeadlineMissed,
        Self::OverTarget,
        Self::Exposed,
        Self::SharedInterface,
        Self::ClockClaim,
        Self::Degraded,
    ];

    /// Those that a status can have, and that a command of 0.3 cannot read. Later commands read any.
    pub(crate) const SINCE_0_4: [Self; 2] = [Self::DeskGetsNothing, Self::CopyMissing];

    /// The fault that an alarm reports.
    pub(crate) fn of_alarm(alarm: Alarm) -> Self {
        match alarm {
            Alarm::MinDelayContradicted { .. } => Self::MinDelayContradicted,
            Alarm::ClockClaimContradicted => Self::ClockClaimContradicted,
            Alarm::DriftExceeded => Self::DriftExceeded,
            Alarm::RelayQuarantined { .. } => Self::RelayQuarantined,
            Alarm::StreamDropped { .. } => Self::StreamDropped,
            Alarm::DeadlineTooShort => Self::DeadlineTooShort,
            Alarm::RelaySick { .. } => Self::RelaySick,
            Alarm::PeerTaken => Self::PeerTaken,
            Alarm::Overloaded => Self::Overloaded,
            Alarm::PeerOverloaded => Self::PeerOverloaded,
            Alarm::ControllerUnknown => Self::ControllerUnknown,
            Alarm::StateNotSaved => Self::StateNotSaved,
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
