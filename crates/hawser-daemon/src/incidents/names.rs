//! Which crane has had which name. The log and the incidents have only names, and an inventory may change or swap those.

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};

/// From this time on, a name stands for this crane.
#[derive(Clone, Serialize, Deserialize)]
pub struct Naming {
    pub time: String,
    pub name: String,
    /// Its number.
    pub id: u32,
}

/// All the namings that a store has.
#[derive(Default)]
pub struct Names {
    /// For each name, oldest first.
    cranes: HashMap<String, Vec<(String, u32)>>,
    latest: BTreeMap<u32, String>,
}

impl Names {
    /// Call it in the order of their times.
    pub fn add(&mut self, Naming { time, name, id }: Naming) {
        self.cranes.entry(name.clone()).or_default().push((time, id));
        self.latest.insert(id, name);
    }

    pub fn is_in_force(&self, naming: &Naming) -> bool {
        self.latest.get(&naming.id) == Some(&naming.name)
            && self.now(&naming.name) == lasting(naming.id)
    }

    /// What stood behind a name at that time. A crane is given by the name of its file, which never changes.
    pub fn then(&self, name: &str, time: &str) -> String {
        let all = self.cranes.get(name).map_or(&[][..], Vec::as_slice);
        let naming = all.iter().rfind(|it| *it.0 <= *time).or(all.first());
        naming.map_or_else(|| name.into(), |it| lasting(it.1))
    }

    pub fn now(&self, name: &str) -> String {
        let naming = self.cranes.get(name).and_then(|it| it.last());
        naming.map_or_else(|| name.into(), |it| lasting(it.1))
    }

    /// Whether the name has ever stood for one that is wanted.
    pub fn has_meant(&self, name: &str, is_wanted: impl Fn(&str) -> bool) -> bool {
        let all = self.cranes.get(name);
        all.map_or_else(|| is_wanted(name), |all| all.iter().any(|it| is_wanted(&lasting(it.1))))
    }

    /// Each crane, and its latest name.
    pub fn latest(&self) -> impl Iterator<Item = (String, String)> {
        self.latest.iter().map(|(&id, name)| (lasting(id), name.clone()))
    }
}

fn lasting(id: u32) -> String {
    format!("crane-{id:04}")
}
