//! All that a driver tells the transport: what an operator would write in its configuration, and
//! never the losses, the bursts, the faults or the seed.

use hawser_proto::{
    MTU_RANGE, PathConfig, Policy, Rate, Recode, RecvConfig, Redundancy, Role, Route, SendConfig,
    TimeDelta,
};
use serde::{Deserialize, Serialize};

use crate::scenario::{Direction, End, Hop, Priority, Scenario, StreamRef};

/// The operator's choices. Each that is not made is left to the transport's default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Options {
    /// What goes on which path.
    #[serde(default, with = "policy_name", skip_serializing_if = "Option::is_none")]
    pub policy: Option<Policy>,
    /// Whether relays add recoded datagrams.
    pub recode: Option<bool>,
    /// The most bytes on the wire for each byte of messages.
    pub budget: Option<f64>,
    /// The share of messages that may miss the deadline with one path cut.
    pub target_miss: Option<f64>,
    /// Whether the ends are told their paths' rates. If not, they know only a ceiling of 1 Gbit/s.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rates: Option<bool>,
}

impl Options {
    /// These choices, and `others` where these make none.
    pub fn or(self, others: Self) -> Self {
        Self {
            policy: self.policy.or(others.policy),
            recode: self.recode.or(others.recode),
            budget: self.budget.or(others.budget),
            target_miss: self.target_miss.or(others.target_miss),
            rates: self.rates.or(others.rates),
        }
    }

    /// What senders are told.
    pub fn redundancy(&self) -> Redundancy {
        let Self { policy, target_miss, budget, .. } = *self;
        Redundancy { policy, target_miss, budget }
    }

    /// What relays are told.
    pub fn recode(&self) -> Recode {
        if self.recode == Some(false) { Recode::Off } else { Recode::default() }
    }
}

/// What the transport calls an end.
pub fn role(end: End) -> Role {
    match end {
        End::Sender => Role::Initiator,
        End::Receiver => Role::Responder,
    }
}

/// What the end that sends `stream` is told of it.
pub fn send_config(scenario: &Scenario, stream: impl Into<StreamRef>) -> SendConfig {
    let spec = scenario.stream(stream);
    SendConfig {
        name: spec.name.into(),
        deadline: TimeDelta::from_nanos(spec.deadline()),
        priority: match spec.priority {
            Priority::High => hawser_proto::Priority::High,
            Priority::Normal => hawser_proto::Priority::Normal,
            Priority::Low => hawser_proto::Priority::Low,
        },
        redundancy: scenario.transport.redundancy(),
    }
}

/// What the end that receives `stream` is told of it.
pub fn recv_config(scenario: &Scenario, stream: impl Into<StreamRef>) -> RecvConfig {
    let spec = scenario.stream(stream);
    RecvConfig {
        name: spec.name.into(),
        deadline: TimeDelta::from_nanos(spec.deadline()),
        delivery: Default::default(),
    }
}

/// The rate of an end's own hop, for its configuration and its token.
pub fn rate(scenario: &Scenario, stream: usize, path: usize, end: End) -> Rate {
    if scenario.transport.rates == Some(false) {
        return Rate(1_000_000_000);
    }
    let hop = match end {
        End::Sender => Hop::Near,
        End::Receiver => Hop::Far,
    };
    Rate(scenario.rate(stream, path, hop) as u64)
}

/// What one end of a stream is told of a path, which the driver has laid along `route`.
pub fn path_config(
    scenario: &Scenario,
    stream: usize,
    path: usize,
    end: End,
    route: Route,
) -> PathConfig {
    let keys = &scenario.paths[path];
    let [min_delay, min_delay_back] = Direction::BOTH.map(|direction| {
        TimeDelta::from_nanos(if keys.unknown_delay {
            0
        } else {
            scenario.least_delay(path, direction)
        })
    });
    let mtu = keys.hop_mtu(Hop::beside(end)).min(*MTU_RANGE.end());
    PathConfig { rate: rate(scenario, stream, path, end), mtu, min_delay, min_delay_back, route }
}

mod policy_name {
    use hawser_proto::Policy;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(policy: &Option<Policy>, to: S) -> Result<S::Ok, S::Error> {
        policy.map(Policy::name).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Policy>, D::Error> {
        String::deserialize(from)?.parse().map(Some).map_err(D::Error::custom)
    }
}
