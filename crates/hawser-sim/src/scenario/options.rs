//! A scenario's `[transport]` table.

use hawser_proto::{Policy, Recode, Redundancy};
use serde::{Deserialize, Serialize};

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
    /// Whether short, lossy hops repair by their receipts.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hop_receipts: Option<bool>,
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
            hop_receipts: self.hop_receipts.or(others.hop_receipts),
            rates: self.rates.or(others.rates),
        }
    }

    /// What senders are told.
    pub fn redundancy(&self) -> Redundancy {
        let Self { policy, target_miss, budget, hop_receipts, .. } = *self;
        Redundancy { policy, target_miss, budget, hop_receipts }
    }

    /// What relays are told.
    pub fn recode(&self) -> Recode {
        if self.recode == Some(false) { Recode::Off } else { Recode::default() }
    }
}

mod policy_name {
    use hawser_proto::Policy;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(policy: &Option<Policy>, to: S) -> Result<S::Ok, S::Error> {
        policy.map(Policy::name).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Policy>, D::Error> {
        String::deserialize(from)?.to_lowercase().parse().map(Some).map_err(D::Error::custom)
    }
}
