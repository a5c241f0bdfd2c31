//! Holds the verdict after a minute against what the same links miss in a long run, on fresh losses.

use rayon::prelude::*;

use super::drawn::{self, CUTS, FIRST_SEED, SURVEY_SECONDS};
use super::*;

const RUN_SECONDS: u64 = 600;

fn scenario(site: &drawn::Site, seed: u64, seconds: u64, keys: &str) -> Scenario {
    let paths = site.paths.replace("[[paths]]", "[[paths]]\nrelays = 0");
    let text = format!(
        "about = ''\nseed = {seed}\nseconds = {seconds}\ndeadline_ms = 60\n{keys}\n{paths}"
    );
    text.parse().unwrap()
}

/// Tells the crane and the centre what their printed `path` lines say.
fn paste(printed: &str, run: &mut Scenario) {
    let lists = printed.split("\n\n").filter(|it| it.starts_with("path = ["));
    let ends = Vec::from_iter(lists.map(|it| it.parse::<toml::Table>().unwrap()));
    for (index, path) in run.paths.iter_mut().enumerate() {
        let lines = [0, 1].map(|end| &ends[end]["path"][index]);
        let read = |key: &str, unit| -> [f64; 2] {
            lines.map(|it| it[key].as_str().unwrap().strip_suffix(unit).unwrap().parse().unwrap())
        };
        path.stated_mbit = Some(read("rate", "Mbit/s"));
        [path.min_delay_ms, path.min_delay_back_ms] = read("min_delay", "ms").map(Some);
        assert_eq!(lines.map(|it| it["mtu"].as_integer()), [Some(path.mtu.into()); 2]);
    }
}

/// The greatest share of the video or the commands that the true links miss, with any cut and the printed lines.
fn missed(site: &drawn::Site, recording: &Recording, streams: &str) -> f64 {
    let runs = CUTS.par_iter().enumerate().map(|(number, cut)| {
        let fault = cut.map(|it| format!("{{ do = 'cut', path = '{it}', at_s = 1.5 }}"));
        let keys = format!("{streams}\nfaults = [{}]", fault.unwrap_or_default());
        let mut run = scenario(site, site.seed + ((number as u64 + 1) << 32), RUN_SECONDS, &keys);
        paste(&recording.to_string(), &mut run);
        let report = hawser_sim::run(&run).report;
        1.0 - report.on_time.min(report.also["commands"].on_time)
    });
    runs.reduce(|| 0.0, f64::max)
}

/// Returns whether the survey could tell.
fn check(seed: u64) -> bool {
    let site = drawn::Site::draw(seed);
    let (video_mbit, keyframe_kb) = (site.video_mbit as f64, Some(site.keyframe_kb as f64));
    let traffic = Traffic { video_mbit, keyframe_kb, ..TRAFFIC };
    let streams = format!(
        "streams = [{{ count = 1, {}, also = [{{ name = 'commands', direction = 'back', \
         traffic = 'steady', pps = 100, bytes = 100 }}] }}]",
        traffic.video_keys()
    );
    let real = scenario(&site, seed, SURVEY_SECONDS, &streams);
    let recording = survey(&real, Hosts::default()).unwrap();
    for (found, real) in recording.paths.iter().zip(&real.paths) {
        for ((_, it), direction) in found.directions().into_iter().zip(Direction::BOTH) {
            let is_right = (it.rate_mbit / real.rate_mbit - 1.0).abs() <= 0.1
                && it.min_delay_ms <= as_millis(real.far.delay(direction))
                && it.mtu == real.mtu;
            assert!(is_right, "site {seed}\n{recording}");
        }
    }
    let folder = tempfile::tempdir().unwrap();
    recording.save(folder.path()).unwrap();
    let recording = Recording::load(folder.path()).unwrap();
    let verdict = Site(&recording, folder.path()).try_traffic(traffic, || {}).unwrap();
    let missed = missed(&site, &recording, &streams);
    let [least, most] = [0, 1]
        .map(|end| verdict.trials.iter().map(|it| it.likely[end] * 100.0).fold(0.0, f64::max));
    println!("site {seed}: foretold {least:.3} to {most:.3}%, and missed {:.3}%", missed * 100.0);
    let agrees = verdict.is_close || verdict.fits == (missed <= 0.001);
    assert!(agrees, "site {seed} missed {missed}\n{recording}\n{verdict}");
    !verdict.is_close
}

/// `HAWSER_SEEDS` gives more sites.
#[test]
fn no_verdict_on_ten_sites_is_wrong_and_most_get_one() {
    let count = std::env::var("HAWSER_SEEDS").map_or(10, |it| it.parse().unwrap());
    // Real runs at the last two have missed over 0.1%, where no miss was foretold.
    let seeds = Vec::from_iter((FIRST_SEED..).take(count).chain([851_133, 214_722]));
    let untold = Vec::from_par_iter(seeds.par_iter().filter(|&&it| !check(it)));
    let of_ten = untold.iter().filter(|it| (FIRST_SEED..FIRST_SEED + 10).contains(**it)).count();
    assert!(2 * untold.len() < seeds.len() && of_ten <= 4, "no verdict on {untold:?}");
}
