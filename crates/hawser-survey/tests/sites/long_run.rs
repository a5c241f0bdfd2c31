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

/// The greatest share of the video or the commands that the true links miss, with any cut and the printed claims.
fn missed(site: &drawn::Site, recording: &Recording, streams: &str) -> f64 {
    let runs = CUTS.par_iter().enumerate().map(|(number, cut)| {
        let fault = cut.map(|it| format!("{{ do = 'cut', path = '{it}', at_s = 1.5 }}"));
        let keys = format!("{streams}\nfaults = [{}]", fault.unwrap_or_default());
        let mut run = scenario(site, site.seed + ((number as u64 + 1) << 32), RUN_SECONDS, &keys);
        for (path, found) in run.paths.iter_mut().zip(&recording.paths) {
            [path.min_delay_ms, path.min_delay_back_ms] = [Some(found.min_delay_ms()); 2];
        }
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
    assert!(2 * seeds.par_iter().filter(|&&it| check(it)).count() > seeds.len());
}
