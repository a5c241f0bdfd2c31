//! Plays traffic over a recording in the simulator: with every path up, and with each one cut.

mod misses;
mod replay;

use std::fmt;
use std::path::Path;

use anyhow::{Result, ensure};
use hawser_proto::Policy;
use hawser_sim::report::Report;
use hawser_sim::scenario::Scenario;
use rayon::prelude::*;
use serde::Serialize;

use self::misses::Misses;
use crate::Recording;

/// The share of the messages that may miss their deadline.
const MOST_MISSED: f64 = 0.001;
/// Fades seldom meet in a short recording. So it is played again with its paths shifted against each other, until that
/// makes about so many seconds, but only so often. See `journal/decisions/survey.md`.
const SHIFTED_SECONDS: f64 = 250.0;
const MOST_SHIFTS: u64 = 5;
/// The search for the largest keyframe halves its range so often.
const SEARCH_STEPS: usize = 6;
const SECONDS_IN_A_MONTH: f64 = 30.0 * 86_400.0;

/// Video from the crane, and commands to it.
#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    /// The mean rate of all cameras together, keyframes included.
    pub video_mbit: f64,
    /// How many cameras share it.
    pub cameras: u32,
    /// Each one's frames a second.
    pub fps: u32,
    /// The largest keyframe, if there are any.
    pub keyframe_kb: Option<f64>,
    /// How often each camera sends one.
    pub keyframe_every_s: f64,
    /// Commands a second.
    pub commands: u32,
    /// The deadline of both.
    pub deadline_ms: f64,
    /// The policy of both, if it is not the default.
    pub policy: Option<Policy>,
}

/// Whether a site carries some traffic.
#[derive(Serialize)]
pub struct Verdict {
    /// The survey did not fail, and in no trial are over 0.1% of the messages likely to miss their deadline.
    pub fits: bool,
    /// The same if the hosts did not stall.
    pub links_fit: bool,
    /// Why the survey failed. The trials have only what it kept.
    pub failure: Option<String>,
    /// The worst trial is so near the limit that this recording cannot tell. The site is then not said to fit.
    pub is_close: bool,
    /// With every path up, and then with each cut.
    pub trials: Vec<Trial>,
    /// The largest keyframe with which the links fit, if any does.
    pub largest_keyframe_kb: Option<f64>,
    /// What each path carries both ways in 30 days of this traffic with no cut, in gigabytes.
    pub gb_a_month: Vec<(String, f64)>,
    /// The run that missed most.
    #[serde(skip)]
    pub worst: (Scenario, Report),
    #[serde(skip)]
    video_fits: bool,
}

/// The shares of the messages that miss their deadline.
#[derive(Serialize)]
pub struct Trial {
    /// The path that is cut.
    pub cut: Option<String>,
    /// Of the video, on the links.
    pub video: f64,
    /// Of the commands, on the links.
    pub commands: f64,
    /// Of either, while a host stalls.
    pub stalls: f64,
    /// The least and the most that either is likely to miss in the long run, stalls included.
    pub likely: [f64; 2],
}

/// A recording, and the folder with its traces.
#[derive(Clone, Copy)]
pub struct Site<'a>(pub &'a Recording, pub &'a Path);

/// One direction of one trial.
struct Run {
    scenario: Scenario,
    report: Report,
    /// The share that it missed.
    missed: f64,
    /// What that and the shifted runs say of the long run.
    likely: Misses,
}

impl Run {
    /// The least and the most that is likely to be missed, together with `others`.
    fn range(&self, others: Misses) -> [f64; 2] {
        let all = self.likely.and(others);
        [all.least(), all.most().max(self.missed + others.share).min(1.0)]
    }

    fn fits(&self) -> bool {
        self.range(Misses::default())[1] <= MOST_MISSED
    }
}

impl Site<'_> {
    /// How often [`judge`](Self::judge) calls `progress`, at most.
    pub fn steps(self) -> u64 {
        (self.cuts().len() * (3 + SEARCH_STEPS)) as u64
    }

    /// Plays `traffic`, and calls `progress` after each run.
    pub fn judge(self, traffic: Traffic, progress: impl Fn() + Sync) -> Result<Verdict> {
        let verdict = self.try_traffic(traffic, &progress)?;
        let largest_keyframe_kb =
            self.largest_keyframe_kb(traffic, verdict.video_fits, &progress)?;
        Ok(Verdict { largest_keyframe_kb, ..verdict })
    }

    /// The same without the search for the largest keyframe, which takes most of the time.
    pub fn try_traffic(self, traffic: Traffic, progress: impl Fn() + Sync) -> Result<Verdict> {
        let (least, most) = traffic.keyframe_range_kb();
        ensure!(least <= most, "--keyframe-every must be at least two frames; raise it or --fps");
        ensure!(
            traffic.keyframe_kb.is_none_or(|it| it <= 1.8 * most),
            "such keyframes alone would take all of --video; check --keyframe-kb and --keyframe-every"
        );
        let (Self(recording, _), cuts) = (self, self.cuts());
        let play = |(cut, is_up)| self.play(traffic, is_up, cut).inspect(|_| progress());
        let both_ways = cuts.par_iter().flat_map(|&cut| [(cut, true), (cut, false)]);
        let runs = both_ways.map(play).collect::<Result<Vec<_>>>()?;

        let trials = Vec::from_iter(cuts.iter().zip(runs.chunks(2)).map(|(cut, runs)| {
            let stalls = self.missed_in_stalls(traffic.deadline_ms - runs[0].report.p50_ms);
            let [up, down] = [0, 1].map(|it| runs[it].range(stalls));
            Trial {
                cut: cut.map(String::from),
                video: runs[0].missed,
                commands: runs[1].missed,
                stalls: stalls.share,
                likely: [0, 1].map(|end| up[end].max(down[end])),
            }
        }));
        let gb_a_month = Vec::from_iter(recording.paths.iter().enumerate().map(|(index, path)| {
            let moments = runs[..2].iter().flat_map(|it| &it.report.timeline);
            let bytes: u64 = moments.map(|it| it.path_bytes[index]).sum();
            (path.name.clone(), bytes as f64 / recording.seconds * SECONDS_IN_A_MONTH / 1e9)
        }));
        let [least, most] =
            [0, 1].map(|end| trials.iter().map(|it| it.likely[end]).fold(0.0, f64::max));
        let (video_fits, links_fit) =
            (runs.iter().step_by(2).all(Run::fits), runs.iter().all(Run::fits));
        let worst = runs.into_iter().max_by(|a, b| a.missed.total_cmp(&b.missed));
        // A prober cannot tell a listener that has restarted from one that has given up in a blackout.
        let is_whole = recording.failure.is_none();
        Ok(Verdict {
            fits: is_whole && most <= MOST_MISSED,
            is_close: (least..most).contains(&MOST_MISSED),
            links_fit: is_whole && links_fit,
            failure: recording.failure.clone(),
            largest_keyframe_kb: None,
            video_fits,
            trials,
            gb_a_month,
            worst: worst.map(|it| (it.scenario, it.report)).expect("one trial has no cut"),
        })
    }

    fn play(self, traffic: Traffic, is_up: bool, cut: Option<&str>) -> Result<Run> {
        let scenario = self.scenario(traffic, is_up, cut, 0)?;
        let report = hawser_sim::run(&scenario).report;
        let recorded = Misses::of_run(&report);
        let shifts = match recorded.least() > MOST_MISSED {
            true => 0,
            false => ((SHIFTED_SECONDS / self.0.seconds) as u64).min(MOST_SHIFTS),
        };
        let shifted = (1..=shifts).into_par_iter().map(|seed| {
            Ok(Misses::of_run(&hawser_sim::run(&self.scenario(traffic, is_up, cut, seed)?).report))
        });
        let mut all = shifted.collect::<Result<Vec<_>>>()?;
        // If chance does not explain the misses, the paths fail together, and shifting them hides that.
        if Misses::mean(&all).most() < recorded.least() {
            all.clear();
        }
        all.push(recorded);
        Ok(Run { scenario, report, missed: recorded.share, likely: Misses::mean(&all) })
    }

    /// A site with one path is judged with no cut.
    fn cuts(&self) -> Vec<Option<&str>> {
        let names = self.0.paths.iter().map(|it| Some(&*it.name));
        [None].into_iter().chain(names.filter(|_| self.0.paths.len() > 1)).collect()
    }

    /// A stall costs the messages that it holds up for longer than they have to spare.
    fn missed_in_stalls(self, spare_ms: f64) -> Misses {
        let stalls = self.0.crane_stalls_ms.iter().chain(&self.0.centre_stalls_ms);
        let lost_ms = stalls.map(|&it| (f64::from(it) - spare_ms).max(0.0));
        Misses::of_events(lost_ms.map(|it| it / 1e3 / self.0.watched_seconds()))
    }

    /// Bisects, on the side of the user's own keyframe that `fits` names.
    fn largest_keyframe_kb(
        self,
        traffic: Traffic,
        fits: bool,
        progress: &(impl Fn() + Sync),
    ) -> Result<Option<f64>> {
        let fits_with = |kb| {
            let traffic = Traffic { keyframe_kb: Some(kb), ..traffic };
            let play =
                |&cut| self.play(traffic, true, cut).inspect(|_| progress()).map(|it| it.fits());
            self.cuts().par_iter().map(play).try_reduce(|| true, |a, b| Ok(a && b))
        };
        let (least, most) = traffic.keyframe_range_kb();
        let own = traffic.keyframe_kb.unwrap_or(least).max(least);
        let (mut good, mut bad) = if fits { (own, most.max(own)) } else { (least, own) };
        if !fits && (own == least || !fits_with(least)?) {
            return Ok(None);
        }
        for _ in 0..SEARCH_STEPS {
            // Whole kilobytes, so that the size which is named is one that was played.
            let middle = (good * bad).sqrt().floor().max(good);
            *(if fits_with(middle)? { &mut good } else { &mut bad }) = middle;
        }
        Ok(Some(good.floor()))
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let state =
            |it: &Trial| it.cut.as_ref().map_or("every path up".into(), |it| it.clone() + " cut");
        let width = self.trials.iter().map(|it| state(it).len()).fold(0, usize::max);
        writeln!(
            f,
            "{:width$}     video  commands  in stalls   likely in the long run",
            "missed with"
        )?;
        for trial in &self.trials {
            let [video, commands, stalls] =
                [trial.video, trial.commands, trial.stalls].map(|it| it * 100.0);
            let [least, most] = trial.likely.map(|it| it * 100.0);
            write!(f, "{:width$} {video:8.3}% {commands:8.3}% {stalls:9.3}%", state(trial))?;
            writeln!(f, "   {least:.3} to {most:.3}%")?;
        }
        match self.largest_keyframe_kb {
            Some(kb) => writeln!(f, "\nThe largest keyframe that fits: {kb} kB.")?,
            None => writeln!(f, "\nNo keyframe is small enough to be sure to fit.")?,
        }
        let costs =
            Vec::from_iter(self.gb_a_month.iter().map(|(name, gb)| format!("{name} {gb:.0} GB")));
        writeln!(f, "A month of this traffic, day and night: {}.\n", costs.join(", "))?;
        if let Some(failure) = &self.failure {
            return write!(
                f,
                "DOES NOT FIT: these figures are only a part, since the survey failed: {failure}."
            );
        }
        if self.is_close {
            return f.write_str(
                "CANNOT TELL: the misses may be on either side of 0.1%. Survey for longer, or send less.",
            );
        }
        f.write_str(match (self.fits, self.links_fit) {
            (true, _) if self.trials.len() == 1 => {
                "FITS: 99.9% is on time, until the only path fails."
            }
            (true, _) => "FITS: 99.9% is on time, with any one path cut.",
            (_, true) => "DOES NOT FIT: the links would do, but a host stalls too much.",
            _ => "DOES NOT FIT: over 0.1% misses its deadline.",
        })
    }
}
