//! The cranes' own names, such as `QC-14`.
//!
//! The hosts call a crane so, and with them the desks, the commands, the log and the metrics. Its file, its keys and
//! its ledger go by its number, so a new name changes no secret.

use std::collections::{BTreeMap, BTreeSet};

use hawser::config::ConfigError;
use hawser::config::text::{Text, check_name};

use super::inventory::Inventory;
use super::machines::Machine;
use super::numbers::Numbers;

impl Inventory {
    /// Reads `[names]`, given all the cranes in order.
    pub(super) fn read_names(&self, cranes: &[u16]) -> Result<BTreeMap<u16, String>, ConfigError> {
        let mut taken =
            BTreeSet::from_iter(self.machines().into_iter().map(|it| it.name().to_lowercase()));
        let mut names = BTreeMap::new();
        for (numbers, pattern) in &self.names {
            let refuse = |message| ConfigError::new(format!("names.\"{numbers}\""), message);
            for crane in Numbers::parse(numbers).map_err(refuse)?.iter() {
                let name = pattern.replace("{n}", &crane.to_string());
                let problem = if cranes.binary_search(&crane).is_err() {
                    "is in no centre's `hosts`; correct the number".into()
                } else if let Err(problem) = check_name(&name) {
                    format!("would be `{}`, which is {problem}", name.escape_debug())
                } else if name.bytes().all(|it| it.is_ascii_digit()) || name.ends_with(".drive") {
                    format!(
                        "would be `{name}`, which stands for a number or a connection; choose another"
                    )
                } else if names.insert(crane, name.clone()).is_some() {
                    "has a name already; give it one".into()
                } else if !taken.insert(name.to_lowercase()) {
                    format!(
                        "would be `{name}`, like another machine; choose another, or put `{{n}}` for its number"
                    )
                } else {
                    continue;
                };
                return Err(refuse(format!("crane {crane} {problem}")));
            }
        }
        Ok(names)
    }

    /// What its peers and its operators call a machine.
    pub(super) fn known_as(&self, machine: Machine<'_>) -> String {
        let own =
            if let Machine::Crane(crane) = machine { self.own_names.get(&crane) } else { None };
        own.cloned().unwrap_or_else(|| machine.name())
    }

    /// That of the crane whose file has this name, if it has one.
    pub(super) fn own_name_of(&self, file: &str) -> Option<&str> {
        self.own_names.get(&file.strip_prefix("crane-")?.parse().ok()?).map(String::as_str)
    }
}
