//! `hawser survey judge`

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::value_parser;
use hawser::config::text::Text;
use hawser_daemon::outln;
use hawser_proto::{Policy, Rate, TimeDelta};
use hawser_sim::report::Page;
use indicatif::ProgressBar;

use crate::Recording;
use crate::verdict::{Site, Traffic};

/// Play your traffic over a recording, with each path cut in turn
///
/// Video goes from the crane, and commands go to it. The exit code is zero only if 99.9% of each is on time.
#[derive(clap::Args)]
pub struct Args {
    /// The folder that `hawser survey probe` wrote
    folder: PathBuf,
    /// The mean rate of all cameras together, such as 8Mbit/s
    #[arg(long, value_name = "RATE", value_parser = Rate::parse)]
    video: Rate,
    /// How many cameras share that rate
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..=100))]
    cameras: u32,
    /// Each camera's frames a second
    #[arg(long, value_name = "N", default_value_t = 30, value_parser = value_parser!(u32).range(1..=1000))]
    fps: u32,
    /// The largest keyframe in kilobytes; by default there are none, as with intra refresh
    #[arg(long, value_name = "N")]
    keyframe_kb: Option<u32>,
    /// How often each camera sends a keyframe
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = TimeDelta::parse)]
    keyframe_every: TimeDelta,
    /// Commands a second, of 100 bytes each
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = value_parser!(u32).range(1..=100_000))]
    commands: u32,
    /// The deadline of the video and the commands
    #[arg(long, value_name = "TIME", default_value = "60ms", value_parser = TimeDelta::parse)]
    deadline: TimeDelta,
    /// What goes on which path: proportional, copies or lean; by default it follows the deadline
    #[arg(long, value_name = "NAME")]
    policy: Option<Policy>,
    /// A path whose bytes cost money, so that it carries only what is needed; give this once for each
    #[arg(long, value_name = "NAME")]
    metered: Vec<String>,
    /// Print the verdict as one JSON object
    #[arg(long)]
    json: bool,
    /// Also write the worst run as one self-contained page, with charts
    #[arg(long, value_name = "FILE.html")]
    report: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Args { cameras, fps, commands, policy, .. } = args;
    anyhow::ensure!(args.video.0 <= 1_000_000_000, "--video must be at most 1Gbit/s");
    let traffic = Traffic {
        video_mbit: args.video.0 as f64 / 1e6,
        cameras,
        fps,
        keyframe_kb: args.keyframe_kb.map(f64::from),
        keyframe_every_s: args.keyframe_every.as_nanos() as f64 / 1e9,
        commands,
        deadline_ms: args.deadline.as_nanos() as f64 / 1e6,
        policy,
    };
    let mut recording = Recording::load(&args.folder)?;
    for name in &args.metered {
        let path = recording.paths.iter_mut().find(|it| it.name == *name);
        path.with_context(|| format!("the recording has no path named {name}"))?.is_metered = true;
    }
    let site = Site(&recording, &args.folder);
    let progress = ProgressBar::new(site.steps());
    let verdict = site.judge(traffic, || progress.inc(1));
    progress.finish_and_clear();
    let verdict = verdict?;
    match args.json {
        true => outln!("{}", serde_json::to_string(&verdict)?)?,
        false => outln!("{recording}\n\n{verdict}")?,
    }
    if let Some(file) = &args.report {
        let ((scenario, report), driver) = (&verdict.worst, "Simulated over a survey's recording.");
        fs::write(file, Page { scenario, report, driver }.to_string())
            .with_context(|| format!("cannot write {}", file.display()))?;
    }
    Ok(if verdict.fits { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
