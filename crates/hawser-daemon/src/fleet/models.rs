//! Kinds of crane that differ in their streams and paths.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use hawser::config::text::{self, Text};
use hawser::config::{ConfigError, PeerEntry};
use hawser_proto::Rate;
use serde::Deserialize;

use super::inventory::{Inventory, Pool};
use super::numbers::Numbers;

/// A `[model.NAME]` table. It names streams, two-way entries, forwards and pools.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Model {
    cranes: Numbers,
    /// What any model lists here is only for the models that do.
    #[serde(default)]
    with: Vec<String>,
    #[serde(default)]
    without: Vec<String>,
    /// These three take the place of the streams' and the pools' keys of the same name.
    #[serde(default)]
    crane_gateway: BTreeMap<String, Value<SocketAddr>>,
    #[serde(default)]
    crane_interface: BTreeMap<String, String>,
    #[serde(default)]
    rate: BTreeMap<String, Value<Rate>>,
}

#[derive(Deserialize)]
#[serde(transparent, bound = "T: Text")]
struct Value<T>(#[serde(with = "text")] T);

/// What one crane has.
#[derive(Clone, Copy)]
pub struct CraneModel<'a> {
    own: Option<(&'a String, &'a Model)>,
    all: &'a BTreeMap<String, Model>,
}

impl Inventory {
    pub(super) fn model_of(&self, crane: u16) -> CraneModel<'_> {
        CraneModel {
            own: self.models.iter().find(|it| it.1.cranes.contains(crane)),
            all: &self.models,
        }
    }

    /// `cranes` is sorted.
    pub(super) fn check_models(&self, cranes: &[u16]) -> Result<(), ConfigError> {
        let streams = Vec::from_iter(self.streams.iter().map(|it| &it.name));
        let pools = Vec::from_iter(
            self.pools.iter().filter(|it| it.cranes != Some(false)).map(|it| &it.name),
        );
        let others =
            self.two_way.iter().map(|it| &it.name).chain(self.forwards().map(|it| &it.name));
        let all = [streams.clone(), pools.clone(), others.collect()].concat();
        for (name, model) in &self.models {
            let refuse = |key, message: String| {
                Err(ConfigError::new(format!("model.{name}.{key}"), message))
            };
            for crane in model.cranes.iter() {
                if cranes.binary_search(&crane).is_err() {
                    return refuse(
                        "cranes",
                        format!("no centre has crane {crane}; correct the number"),
                    );
                }
                if let Some(other) = self.model_of(crane).name().filter(|it| it != name) {
                    return refuse(
                        "cranes",
                        format!("crane {crane} is also a `{other}`; give it one model"),
                    );
                }
            }
            let any = "stream, two-way entry, forward or pool";
            for (key, names, known, kind) in [
                ("with", Vec::from_iter(&model.with), &all, any),
                ("without", Vec::from_iter(&model.without), &all, any),
                ("crane_gateway", model.crane_gateway.keys().collect(), &streams, "stream"),
                ("crane_interface", model.crane_interface.keys().collect(), &pools, "pool"),
                ("rate", model.rate.keys().collect(), &pools, "pool"),
            ] {
                for name in names {
                    match known.iter().filter(|it| **it == name).count() {
                        0 => {
                            return refuse(
                                key,
                                format!("cranes have no {kind} `{name}`; correct the name"),
                            );
                        }
                        1 => {}
                        _ => {
                            return refuse(
                                key,
                                format!("more than one {kind} is called `{name}`; rename one"),
                            );
                        }
                    }
                }
            }
            if let Some(name) = model.without.iter().find(|it| model.with.contains(it)) {
                return refuse("without", format!("`{name}` is also in `with`; remove one"));
            }
        }
        Ok(())
    }
}

impl<'a> CraneModel<'a> {
    pub fn name(self) -> Option<&'a str> {
        self.own.map(|(name, _)| &**name)
    }

    /// Whether it has the stream, the two-way entry, the forward or the pool of this name.
    pub fn has(self, name: &String) -> bool {
        match self.own {
            Some((_, own)) if own.with.contains(name) => true,
            Some((_, own)) if own.without.contains(name) => false,
            _ => self.all.values().all(|it| !it.with.contains(name)),
        }
    }

    pub fn rate(self, pool: &Pool) -> Rate {
        self.own.and_then(|(_, own)| own.rate.get(&pool.name)).map_or(pool.rate, |it| it.0)
    }

    /// Gives the crane's own end the model's gateways and interfaces.
    pub fn adapt(self, peer: &mut PeerEntry) {
        let Some((_, own)) = self.own else { return };
        let sent = peer.send.iter_mut().map(|it| (&it.name, &mut it.gateway));
        for (name, gateway) in
            sent.chain(peer.receive.iter_mut().map(|it| (&it.name, &mut it.gateway)))
        {
            *gateway = own.crane_gateway.get(name).map(|it| it.0).or(*gateway);
        }
        for path in &mut peer.paths {
            path.interface = own.crane_interface.get(&path.name).cloned().or(path.interface.take());
        }
    }
}
