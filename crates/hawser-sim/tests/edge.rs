//! The files of `scenarios/edge/`. Each is judged by the rule of [`hawser_testkit::seeds`].

mod demands;

use std::path::Path;

use hawser_sim::scenario::Scenario;
use hawser_testkit::seeds::on_seeds;

fn play(file: &str) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/edge");
    let scenario = Scenario::load(&folder.join(file)).unwrap();
    on_seeds([scenario.seed], |run| {
        let report = hawser_sim::run(&Scenario { seed: run.seed, ..scenario.clone() }).report;
        demands::state(run, &report, |_, _| {});
        if file == "jitter-spells.toml" {
            run.share_of_each_run("each run", report.on_time, 0.9997)
                .known_bug("Z45", 0.9996)
                .on_at_most(4);
        }
    });
}

macro_rules! files {
    ($($name:ident = $file:literal,)*) => {$(
        #[test]
        fn $name() {
            play(concat!($file, ".toml"));
        }
    )*};
}

files! {
    commands_alone = "commands-alone",
    fades = "fades",
    fades_of_20_ms = "fades-of-20-ms",
    fades_uplink = "fades-uplink",
    jitter_spells = "jitter-spells",
    no_feedback = "no-feedback",
    random_bursts = "random-bursts",
    shared_radios = "shared-radios",
    tight_radios = "tight-radios",
}
