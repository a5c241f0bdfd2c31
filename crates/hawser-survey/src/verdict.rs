//! Plays traffic over a recording in the simulator: with every path up, and with each one cut.

use std::fmt::{self, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use hawser_proto::Policy;
use hawser_sim::report::Report;
use hawser_sim::scenario::Scenario;
use rayon::prelude::*;
use serde::Serialize;

use crate::{Direction, Recording, Runs};

/// The share of the messages that may miss their deadline.
const MOST_MISSED: f64 = 0.001;
/// Near that limit, two minutes on the same links differ by up to this factor. See `journal/decisions/survey.md`.
const CLOSE: f64 = 3.0;
const VIDEO_BYTES: f64 = 1_200.0;
const COMMAND_BYTES: f64 = 100.0;
/// The simulator's console sends this share of its messages as video, and its frames are up to so many times the mean.
const VIDEO_SHARE: f64 = 0.9;
const LARGEST_FRAME: f64 = 1.5;
/// A cut begins after the ends have got to know the paths, and lasts to the end.
const CUT_AT_S: f64 = 0.5;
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
    /// The survey did not fail, and at most one message in a thousand misses its deadline, in each trial.
    pub fits: bool,
    /// The same if the hosts did not stall.
    pub links_fit: bool,
    /// The error that ended the survey early. The trials have only the time before it.
    pub failure: Option<String>,
    /// The worst trial is so near the limit that another recording may give the other verdict.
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
}

/// A recording, and the folder with its traces.
#[derive(Clone, Copy)]
pub struct Site<'a>(pub &'a Recording, pub &'a Path);

impl Traffic {
    /// The mean of the other frames, in bytes.
    fn frame_bytes(&self) -> f64 {
        let bytes_a_second = self.video_mbit * 125_000.0 / f64::from(self.cameras);
        let Some(kb) = self.keyframe_kb else { return bytes_a_second / f64::from(self.fps) };
        let keyframes = 1.0 / self.keyframe_every_s;
        (bytes_a_second - keyframes * kb * 1e3 / LARGEST_FRAME) / (f64::from(self.fps) - keyframes)
    }

    /// From a keyframe that is like any frame, to one that leaves half of the video's rate to the other frames.
    fn keyframe_range_kb(&self) -> (f64, f64) {
        let least = Self { keyframe_kb: None, ..*self }.frame_bytes() * LARGEST_FRAME / 1e3;
        (least, least * f64::from(self.fps) * self.keyframe_every_s / 2.0)
    }

    fn video_keys(&self) -> String {
        let Self { cameras, fps, keyframe_every_s, .. } = *self;
        // A frame's last message is half full, and each nine messages of video bring a short one.
        let messages = |bytes: f64| (bytes + 584.0) / (VIDEO_BYTES + 11.0);
        let usual = messages(self.frame_bytes());
        let pps = usual * f64::from(cameras) * f64::from(fps) / VIDEO_SHARE;
        let times = self.keyframe_kb.map_or(1.0, |kb| messages(kb * 1e3 / LARGEST_FRAME) / usual);
        format!(
            "traffic = 'console', pps = {pps:?}, bytes = {VIDEO_BYTES}, cameras = {cameras}, \
             fps = {fps}, keyframe_every_s = {keyframe_every_s:?}, keyframe_times = {:?}",
            times.clamp(1.0, 1e3)
        )
    }
}

impl Site<'_> {
    /// How often [`judge`](Self::judge) calls `progress`, at most.
    pub fn steps(self) -> u64 {
        (self.cuts().len() * (3 + SEARCH_STEPS)) as u64
    }

    /// Plays `traffic`, and calls `progress` after each run.
    pub fn judge(self, traffic: Traffic, progress: impl Fn() + Sync) -> Result<Verdict> {
        let (least, most) = traffic.keyframe_range_kb();
        ensure!(least <= most, "--keyframe-every must be at least two frames; raise it or --fps");
        ensure!(
            traffic.keyframe_kb.is_none_or(|it| it <= 1.8 * most),
            "such keyframes alone would take all of --video; check --keyframe-kb and --keyframe-every"
        );
        let (Self(recording, _), cuts) = (self, self.cuts());
        let play = |(cut, is_up)| {
            let scenario = self.scenario(traffic, is_up, cut, recording.seconds)?;
            let report = hawser_sim::run(&scenario).report;
            progress();
            Ok((scenario, report))
        };
        let both_ways = cuts.par_iter().flat_map(|&cut| [(cut, true), (cut, false)]);
        let mut runs = both_ways.map(play).collect::<Result<Vec<_>>>()?;

        let trials = Vec::from_iter(cuts.iter().zip(runs.chunks(2)).map(|(cut, runs)| Trial {
            cut: cut.map(String::from),
            video: missed(&runs[0].1),
            commands: missed(&runs[1].1),
            stalls: self.missed_in_stalls(traffic.deadline_ms - runs[0].1.p50_ms),
        }));
        let on_links = |it: &Trial| it.video.max(it.commands);
        let links_fit = trials.iter().all(|it| on_links(it) <= MOST_MISSED);
        let gb_a_month = Vec::from_iter(recording.paths.iter().enumerate().map(|(index, path)| {
            let moments = runs[..2].iter().flat_map(|it| &it.1.timeline);
            let bytes: u64 = moments.map(|it| it.path_bytes[index]).sum();
            (path.name.clone(), bytes as f64 / recording.seconds * SECONDS_IN_A_MONTH / 1e9)
        }));
        runs.sort_by(|a, b| missed(&a.1).total_cmp(&missed(&b.1)));
        let video_fits = trials.iter().all(|it| it.video <= MOST_MISSED);
        let worst = trials.iter().map(|it| on_links(it) + it.stalls).fold(0.0, f64::max);
        // A prober cannot tell a listener that has restarted from one that has given up in a blackout.
        let is_whole = recording.failure.is_none();
        Ok(Verdict {
            fits: is_whole && worst <= MOST_MISSED,
            is_close: (MOST_MISSED / CLOSE..MOST_MISSED * CLOSE).contains(&worst),
            links_fit: is_whole && links_fit,
            failure: recording.failure.clone(),
            largest_keyframe_kb: self.largest_keyframe_kb(traffic, video_fits, &progress)?,
            trials,
            gb_a_month,
            worst: runs.pop().expect("one trial has no cut"),
        })
    }

    /// A site with one path is judged with no cut.
    fn cuts(&self) -> Vec<Option<&str>> {
        let names = self.0.paths.iter().map(|it| Some(&*it.name));
        [None].into_iter().chain(names.filter(|_| self.0.paths.len() > 1)).collect()
    }

    /// A stall costs the messages that it holds up for longer than they have to spare.
    fn missed_in_stalls(self, spare_ms: f64) -> f64 {
        let stalls = self.0.crane_stalls_ms.iter().chain(&self.0.centre_stalls_ms);
        let lost_ms = stalls.fold(0.0, |sum, &it| sum + (f64::from(it) - spare_ms).max(0.0));
        (lost_ms / 1e3 / self.0.watched_seconds()).min(1.0)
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
            let play = |&cut| {
                let scenario = self.scenario(traffic, true, cut, self.0.seconds)?;
                progress();
                anyhow::Ok(missed(&hawser_sim::run(&scenario).report) <= MOST_MISSED)
            };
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

    /// The simulator replays one direction, so the stream that goes the other way is there only for its reports.
    fn scenario(
        self,
        it: Traffic,
        is_up: bool,
        cut: Option<&str>,
        seconds: f64,
    ) -> Result<Scenario> {
        let commands =
            format!("traffic = 'steady', pps = {}, bytes = {COMMAND_BYTES}", it.commands);
        let (about, main, other) = match is_up {
            true => ("Video from the crane", it.video_keys(), commands),
            false => ("Commands to the crane", commands, it.video_keys()),
        };
        let state = cut.map_or("every path up".into(), |name| format!("{name} cut"));
        // With the seed 0 every trace plays from its start, so fades that were shared stay so.
        let mut text = format!(
            "about = '{about}, with {state}.'\nseed = 0\nseconds = {seconds:?}\ndeadline_ms = {:?}\n\
             expect = {{ on_time = {:?} }}\n\
             streams = [{{ count = 1, {main}, also = [{{ name = 'back', direction = 'back', {other} }}] }}]\n",
            it.deadline_ms,
            1.0 - MOST_MISSED
        );
        if let Some(name) = cut {
            writeln!(text, "faults = [{{ do = 'cut', path = '{name}', at_s = {CUT_AT_S} }}]")?;
        }
        for path in &self.0.paths {
            let mut directions = path.directions();
            directions.rotate_left(usize::from(!is_up));
            let [(way, forth), (_, back)] = directions;
            let trace = self.1.join(format!("{}.{way}", path.name));
            let trace = trace.to_str().context("the folder's name must be UTF-8")?;
            write_path(&mut text, path, trace, [forth, back])?;
            writeln!(text, "metered = {}", path.is_metered)?;
        }
        let mut scenario: Scenario = text.parse().context("this cannot be simulated")?;
        scenario.transport.policy = it.policy;
        Ok(scenario)
    }
}

fn write_path(
    text: &mut String,
    path: &crate::Path,
    trace: &str,
    ways: [&Direction; 2],
) -> fmt::Result {
    let [&Direction { rate_mbit, delay_ms, swing, runs, .. }, back] = ways;
    let (name, min_delay_ms) = (&path.name, path.min_delay_ms());
    // A link that was never full has not shown its queue.
    let least_queue_ms = if ways[0].is_rate_least { 10.0 } else { 1.0 };
    let (mtu, queue_ms) = (ways[0].mtu.min(back.mtu), ways[0].queue_ms.max(least_queue_ms));
    writeln!(
        text,
        "[[paths]]\nname = '{name}'\nrelays = 0\nrate_mbit = {rate_mbit:?}\nqueue_ms = {queue_ms:?}\n\
         mtu = {mtu}\nmin_delay_ms = {min_delay_ms:?}\nmin_delay_back_ms = {min_delay_ms:?}\nnear.delay_ms = 0\n\
         far.delay_ms = {delay_ms:?}\nfar.back_delay_ms = {:?}\nradio.delays = {}",
        back.delay_ms,
        toml::Value::from(trace)
    )?;
    // The sender's hop is the bottleneck. The other has room for the stream that comes back.
    writeln!(text, "far.rate_mbit = {:?}", rate_mbit.max(back.rate_mbit))?;
    if swing > 0.0 {
        writeln!(text, "radio.mean_mbit = {rate_mbit:?}\nradio.buffer_ms = {queue_ms:?}")?;
        writeln!(text, "radio.swing = {{ by = {swing:?}, every_ms = 1000 }}")?;
    }
    let Some(Runs { loss, datagrams, are_alike }) = runs else { return Ok(()) };
    let shape = if are_alike { "fixed" } else { "random" };
    writeln!(
        text,
        "far.loss = {loss:?}\nfar.burst_packets = {datagrams:?}\nfar.burst_shape = '{shape}'"
    )
}

/// A stream that never came up has missed everything.
fn missed(report: &Report) -> f64 {
    if report.epochs == 0 { 1.0 } else { 1.0 - report.on_time }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let state =
            |it: &Trial| it.cut.as_ref().map_or("every path up".into(), |it| it.clone() + " cut");
        let width = self.trials.iter().map(|it| state(it).len()).fold(0, usize::max);
        writeln!(f, "{:width$}     video  commands  in stalls", "missed with")?;
        for trial in &self.trials {
            let [video, commands, stalls] =
                [trial.video, trial.commands, trial.stalls].map(|it| it * 100.0);
            writeln!(f, "{:width$} {video:8.3}% {commands:8.3}% {stalls:9.3}%", state(trial))?;
        }
        match self.largest_keyframe_kb {
            Some(kb) => writeln!(f, "\nThe largest keyframe that fits: {kb} kB.")?,
            None => writeln!(f, "\nThe video does not fit even with no keyframes.")?,
        }
        let costs =
            Vec::from_iter(self.gb_a_month.iter().map(|(name, gb)| format!("{name} {gb:.0} GB")));
        writeln!(f, "A month of this traffic, day and night: {}.\n", costs.join(", "))?;
        if let Some(failure) = &self.failure {
            return write!(
                f,
                "DOES NOT FIT: these figures end before the survey failed: {failure}."
            );
        }
        if self.is_close {
            writeln!(
                f,
                "This is near the limit, so another recording may give the other verdict."
            )?;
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
