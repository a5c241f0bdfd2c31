//! What the tests share.

use hawser_sim::scenario::Scenario;

/// One steady stream of 1,000 messages a second for 10 s, over one path whose far hop has `far`
/// besides its 5 ms; then `rest`.
pub fn one_path(far: &str, rest: &str) -> Scenario {
    one_path_text(far, rest).parse().unwrap_or_else(|error| panic!("{error}"))
}

/// The same with a second stream, named `x`, that has `keys` besides its traffic.
#[allow(dead_code, reason = "not every test program uses it")]
pub fn with_also(keys: &str) -> Scenario {
    with_also_text(keys).parse().unwrap_or_else(|error| panic!("{error}"))
}

/// [`with_also`] as a file.
pub fn with_also_text(keys: &str) -> String {
    let comma = if keys.is_empty() { "" } else { "," };
    let also = format!("name = 'x', traffic = 'steady', pps = 500, bytes = 100{comma} {keys}");
    one_path_text("", "")
        .replace("bytes = 100 }", &format!("bytes = 100, also = [{{ {also} }}] }}"))
}

/// [`one_path`] as a file.
pub fn one_path_text(far: &str, rest: &str) -> String {
    format!(
        r#"
        about = "A test."
        seed = 1
        seconds = 10
        deadline_ms = 60
        streams = [{{ count = 1, traffic = "steady", pps = 1000, bytes = 100 }}]
        [[paths]]
        name = "only"
        rate_mbit = 100
        near = {{ delay_ms = 1 }}
        far = {{ delay_ms = 5, {far} }}
        {rest}
        "#
    )
}
