//! Honest streams never reach a limit on their work, however demanding they are.

use hawser_sim::scenario::Scenario;

/// Each stream's keys, its deadline in milliseconds and its MTU.
const STREAMS: [(&str, u32, u32); 7] = [
    // A window of 256 symbols.
    (r#"traffic = "console", pps = 4300, bytes = 1200, rate_times = 2.2"#, 60, 1500),
    (r#"traffic = "console", pps = 4300, bytes = 8500, rate_times = 15"#, 60, 9000),
    (r#"traffic = "console", pps = 20000, bytes = 1200, rate_times = 6"#, 60, 1500),
    // Frames of over 600 symbols.
    (
        r#"traffic = "console", pps = 20000, bytes = 1200, rate_times = 10, cameras = 1, fps = 30"#,
        60,
        1500,
    ),
    (r#"traffic = "steady", pps = 20000, bytes = 32"#, 60, 1500),
    (r#"traffic = "steady", pps = 40, bytes = 60000"#, 60, 1500),
    (r#"traffic = "console", pps = 2000, bytes = 1200"#, 1_000, 1500),
];
const RADIO_LOSSES: [&str; 2] = ["loss = 0.2, burst_ms = 40", "loss = 0.15"];

#[test]
fn demanding_streams_over_bad_radios_with_the_fibre_cut_stay_within_their_budgets() {
    for (stream, deadline_ms, mtu) in STREAMS {
        for loss in RADIO_LOSSES {
            let path = |name: &str, rate: u32, delay: u32, loss: &str| {
                format!(
                    "[[paths]]\nname = \"{name}\"\nrate_mbit = {rate}\nmtu = {mtu}\n\
                     near = {{ delay_ms = 5 }}\nfar = {{ delay_ms = {delay}, {loss} }}\n"
                )
            };
            let paths = [
                path("fibre", 45, 3, ""),
                path("5g", 40, 20, loss),
                path("microwave", 30, 35, loss),
            ];
            let text = format!(
                "about = \"A demanding stream.\"\nseed = 1\nseconds = 6\ndeadline_ms = {deadline_ms}\n\
                 streams = [{{ count = 1, {stream} }}]\n\
                 faults = [{{ do = \"cut\", path = \"fibre\", at_s = 1 }}]\n{}",
                paths.concat()
            );
            let outcome = hawser_sim::run(&text.parse::<Scenario>().unwrap());
            let diagnostics = &outcome.diagnostics;
            assert!(diagnostics.repaired > 0 && diagnostics.over_budget == 0, "{text}\n{outcome}");
        }
    }
}
