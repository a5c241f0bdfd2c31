//! The files of `scenarios/edge/`, with fewer streams. Each is judged by the rule of [`hawser_testkit::seeds`].

mod demands;

use std::path::Path;

use hawser_sim::scenario::{Overrides, Scenario};
use hawser_testkit::seeds::on_seeds;

fn play(file: &str, streams: usize) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/edge");
    let scenario = Scenario::load(&folder.join(file)).unwrap();
    let scenario =
        scenario.with(Overrides { streams: Some(streams), ..Overrides::default() }).unwrap();
    on_seeds([scenario.seed], |run| {
        let report = hawser_sim::run(&Scenario { seed: run.seed, ..scenario.clone() }).report;
        demands::state(run, &report, |_, _| {});
    });
}

macro_rules! files {
    ($($name:ident = $file:literal with $streams:literal,)*) => {$(
        #[test]
        fn $name() {
            play(concat!($file, ".toml"), $streams);
        }
    )*};
}

// Twelve cranes share a radio.
files! {
    commands_alone = "commands-alone" with 24,
    fades = "fades" with 4,
    fades_of_20_ms = "fades-of-20-ms" with 4,
    fades_uplink = "fades-uplink" with 4,
    jitter_spells = "jitter-spells" with 8,
    no_feedback = "no-feedback" with 4,
    random_bursts = "random-bursts" with 4,
    shared_radios = "shared-radios" with 12,
    tight_radios = "tight-radios" with 12,
}
