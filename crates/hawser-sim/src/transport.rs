//! All that a driver tells the transport: what an operator would write in its configuration, and
//! never the losses, the bursts, the faults or the seed.

use hawser_proto::{MTU_RANGE, PathConfig, Rate, RecvConfig, Role, Route, SendConfig, TimeDelta};

use crate::scenario::{Direction, End, Hop, Priority, Scenario, StreamRef};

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
    let [min_delay, min_delay_back] =
        Direction::BOTH.map(|way| TimeDelta::from_nanos(scenario.claimed_delay(path, way)));
    let mtu = keys.hop_mtu(Hop::beside(end)).min(*MTU_RANGE.end());
    let rate = rate(scenario, stream, path, end);
    let is_rate_assumed = scenario.transport.rates == Some(false);
    PathConfig {
        rate,
        is_rate_assumed,
        mtu,
        min_delay,
        min_delay_back,
        metered: keys.metered,
        route,
    }
}
