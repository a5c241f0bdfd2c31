//! Paths in reserve: metered ones, and the slower ones under `lean`.

use hawser_proto::Policy;
use hawser_sim::report::Report;
use hawser_sim::scenario::Scenario;
use hawser_testkit::seeds::on_seeds;

const PORT: &str = r#"
about = "The port's paths."
seed = 1
seconds = 6
deadline_ms = 60
streams = [{ count = 1, traffic = "console", pps = 2000, bytes = 1200 }]
paths = [
  { name = "fibre", rate_mbit = 45, near = { delay_ms = 2 }, far = { delay_ms = 6 } },
  { name = "5g", rate_mbit = 40, near = { delay_ms = 5 }, far = { delay_ms = 20, loss = 0.03, burst_packets = 10 } },
  { name = "microwave", rate_mbit = 30, near = { delay_ms = 10 }, far = { delay_ms = 30, loss = 0.05, burst_packets = 10 } },
]
"#;
const CUT: &str = r#"faults = [{ do = "cut", path = "fibre", at_s = 5 }]"#;

fn play(seed: u64, faults: &str, change: impl FnOnce(&mut Scenario)) -> Report {
    let mut scenario = Scenario { seed, ..format!("{PORT}{faults}").parse().unwrap() };
    change(&mut scenario);
    let report = hawser_sim::run(&scenario).report;
    assert_eq!(report.breaches, 0, "{report}");
    report
}

/// What 5G has carried for each byte of the fibre, from the third second to the fifth.
fn share_of_5g(report: &Report) -> f64 {
    let moments = report.timeline.iter().filter(|it| (2.0..4.9).contains(&it.at_s));
    let bytes = |path: usize| moments.clone().map(|it| it.path_bytes[path] as f64).sum::<f64>();
    bytes(1) / bytes(0)
}

#[test]
fn lean_spares_5g_although_the_fibre_has_jitter() {
    on_seeds([1], |run| {
        let report = play(run.seed, "", |scenario| {
            scenario.transport.policy = Some(Policy::Lean);
            scenario.paths[0].far.jitter_ms = Some(5.0);
        });
        run.at_most("5G", share_of_5g(&report), 0.15);
        run.share("on_time", report.on_time, 1.0);
    });
}

#[test]
fn a_metered_path_is_nearly_idle_until_a_cut_needs_it() {
    on_seeds([1], |run| {
        for metered in [1..2, 1..3] {
            let report = play(run.seed, CUT, |scenario| {
                scenario.paths[metered].iter_mut().for_each(|path| path.metered = true);
            });
            run.at_most("5G", share_of_5g(&report), 0.02);
            run.share("on_time", report.on_time, 0.9995);
        }
    });
}
