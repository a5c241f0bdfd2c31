//! Keys that are reserved for later versions. `docs/scenarios.md` lists them.

use toml::{Table, Value};

use super::ScenarioError;

/// Each key, as the names of the tables that lead to it, and the feature that it needs.
const KEYS: [(&[&str], &str); 3] = [
    (&["streams", "adapts"], "a target rate for the application"),
    (&["streams", "also", "adapts"], "a target rate for the application"),
    (&["expect", "rate_share"], "a target rate for the application"),
];

/// The error for the first such key in the scenario `text`, if there is one.
pub(super) fn find(text: &str) -> Option<ScenarioError> {
    let file = Value::Table(text.parse::<Table>().ok()?);
    let (names, feature) = KEYS.into_iter().find(|(names, _)| contains(&file, names))?;
    let remedy = format!("is not supported yet, because it needs {feature}; remove it");
    Some(ScenarioError::Invalid { key: names.join("."), remedy })
}

fn contains(value: &Value, names: &[&str]) -> bool {
    match (value, names) {
        (_, []) => true,
        (Value::Array(items), _) => items.iter().any(|item| contains(item, names)),
        (_, [name, rest @ ..]) => value.get(name).is_some_and(|value| contains(value, rest)),
    }
}
