//! Holds `docs/openapi.json` to the server. Every exchange of the other tests is [checked](check) too.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use serde_json::Value;

use super::{NORTH, Port, RELAY, output};

static FILE: LazyLock<Value> = LazyLock::new(|| {
    serde_json::from_str(include_str!("../../../../../docs/openapi.json")).unwrap()
});

fn resolved(value: &Value) -> &Value {
    value["$ref"].as_str().map_or(value, |it| FILE.pointer(&it[1..]).expect(it))
}

fn keys(value: &Value) -> impl Iterator<Item = &str> {
    value.as_object().into_iter().flat_map(|it| it.keys()).map(String::as_str)
}

/// Knows only the keywords that the file uses.
fn fits(schema: &Value, value: &Value) -> bool {
    let schema = resolved(schema);
    let list = |it: &Value| it.as_array().cloned().unwrap_or(vec![it.clone()]);
    let kind = match value {
        Value::Null => "null",
        Value::Bool(_) => "boolean",
        Value::Number(_) => "integer",
        Value::String(_) => "string",
        Value::Array(_) => "array",
        Value::Object(_) => "object",
    };
    schema.as_object().expect("a schema").iter().all(|(keyword, rule)| match keyword.as_str() {
        "type" => list(rule).contains(&kind.into()),
        "enum" => list(rule).contains(value),
        "required" => list(rule).iter().all(|it| value.get(it.as_str().unwrap()).is_some()),
        "properties" => {
            keys(value).all(|it| rule.get(it).is_some_and(|rule| fits(rule, &value[it])))
        }
        "items" => list(value).iter().all(|it| fits(rule, it)),
        "maxItems" => list(value).len() as u64 <= rule.as_u64().unwrap(),
        "maxLength" => {
            value.as_str().unwrap_or("").chars().count() as u64 <= rule.as_u64().unwrap()
        }
        "additionalProperties" | "description" | "format" => true,
        other => panic!("no check for {other}"),
    })
}

/// The server must refuse a body if and only if the file does, and answer as the file says.
#[track_caller]
pub fn check(method: &str, path: &str, body: &str, status: u16, kind: &str, answer: &Value) {
    let mut parts = Vec::from_iter(path.split('?').next().unwrap().split('/'));
    let name = if path.starts_with("/v1/desks") { "{desk}" } else { "{crane}" };
    parts.get_mut(3).into_iter().for_each(|it| *it = name);
    let operation = &FILE["paths"][parts.join("/")][method.to_lowercase()];
    let responses = &operation["responses"];
    let response = resolved(responses.get(status.to_string()).unwrap_or(&responses["default"]));
    let schema = &response["content"][kind.split(';').next().unwrap()]["schema"];
    assert!(fits(schema, answer), "{method} {path}: {status} {answer}");
    if let Some(error) = answer["error"].as_str() {
        assert!(response["description"].as_str().unwrap().contains(&format!("{error} {status}")));
    }
    if !body.is_empty() && !path.contains('?') {
        let schema = &operation["requestBody"]["content"]["application/json"]["schema"];
        let is_valid = serde_json::from_str(body).is_ok_and(|it| fits(schema, &it));
        let lacks_date = status == 428 && !body.contains("listed_at");
        assert_eq!(is_valid, ![400, 413].contains(&status) && !lacks_date, "{body}: {answer}");
    }
}

#[test]
fn the_file_has_just_the_servers_paths_methods_and_keys() {
    let Some(port) = Port::new() else { return };
    let _services = (port.start(), port.0.start("relay relay.toml"));
    let unknown: Value =
        serde_json::from_str(&output(&mut port.curl("tos", NORTH, "/v1/ships"))).unwrap();
    let served =
        unknown["message"].as_str().unwrap().split([' ', ',']).filter(|it| it.starts_with('/'));
    assert_eq!(BTreeSet::from_iter(served), keys(&FILE["paths"]).collect());
    for path in keys(&FILE["paths"]) {
        let (operations, path) = (&FILE["paths"][path], path.replace("{crane}", "crane-17"));
        let head = output(port.curl("tos", NORTH, &path).args(["-i", "-X", "PATCH"]));
        let allowed =
            head.lines().find_map(|it| it.strip_prefix("allow: ")).expect(&head).to_lowercase();
        let allowed = allowed.split(',').filter(|&it| it != "head");
        assert_eq!(BTreeSet::from_iter(allowed), keys(operations).collect(), "{path}");

        // These consoles have no desk, so the tests in `desks` give each of that path's keys.
        for method in keys(operations).filter(|_| path != "/v1/events" && !path.contains("{desk}"))
        {
            let schema = resolved(
                &operations[method]["requestBody"]["content"]["application/json"]["schema"],
            );
            if path.ends_with("/release") {
                assert_eq!(port.outcome("tos", NORTH, "POST /v1/cranes/crane-17/take", ""), "ok");
            }
            let listed_at = port.ask("tos", NORTH, "GET /v1/cranes", "").1["listed_at"].take();
            let example = |key: &str| match schema["properties"][key]["type"].as_str().unwrap() {
                "array" => Value::from(["crane-17"]),
                "boolean" => false.into(),
                "integer" => listed_at.clone(),
                _ => "badge-4411".into(),
            };
            let body = Value::from_iter(keys(&schema["properties"]).map(|it| (it, example(it))));
            let body = if schema.is_null() { String::new() } else { body.to_string() };
            let service = if ["/v1/drain", "/ready"].contains(&&*path) { RELAY } else { NORTH };
            let request = format!("{} {path}", method.to_uppercase());
            let (status, answer) = port.ask("tos", service, &request, &body);
            assert_eq!(status, 200, "{request}: {answer}");
        }
    }
}
