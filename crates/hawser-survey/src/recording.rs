//! What a survey has measured, as a folder and as text.

use std::io::Write;
use std::net::SocketAddr;
use std::{fmt, fs};

use anyhow::{Context, Result, anyhow, ensure};
use hawser::config::text::check_name;
use hawser_daemon::secrets::sync_name;
use serde::{Deserialize, Serialize};

use crate::SECOND;
use crate::probes::BURST_EVERY;

/// The file with the figures. The folder also has each path's `NAME.up` and `NAME.down`.
const FIGURES: &str = "survey.toml";
/// That file's first and last lines. Without them, it would still parse if it had lost its last tables.
const FIRST_LINE: &str = "# This file is whole if it ends with `# End.`";
const LAST_LINE: &str = "# End.";

/// A site's links and hosts. The prober's host is called the crane, and the listener's the centre.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recording {
    /// The length of the traces.
    pub seconds: f64,
    /// How long the hosts were watched for stalls, if the traces leave out the time of the bursts.
    pub watched_seconds: Option<f64>,
    /// Why the survey ended early, or lacks a path. The traces may then lack the links' worst time.
    pub failure: Option<String>,
    /// The probes contradicted the operator's claim about the wall clocks, so it was not used.
    pub is_clock_claim_false: bool,
    /// Each time of over 5 ms for which the crane's host did not run the probes.
    pub crane_stalls_ms: Vec<u32>,
    /// The same for the centre's.
    pub centre_stalls_ms: Vec<u32>,
    /// The pairs of paths that fade together.
    pub shared_fades: Vec<SharedFades>,
    /// The paths.
    pub paths: Vec<Path>,
}

/// Two paths that fade together far more than by chance.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SharedFades {
    /// Their names.
    pub paths: [String; 2],
    /// The share of the time in which both are out.
    pub share: f64,
}

/// One path.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Path {
    /// What the operator calls it.
    pub name: String,
    /// The listener's address on it.
    pub address: SocketAddr,
    /// The crane's interface, if one was named.
    pub interface: Option<String>,
    /// The operator says that its bytes cost money.
    #[serde(skip)]
    pub is_metered: bool,
    /// From the crane.
    pub up: Direction,
    /// To the crane.
    pub down: Direction,
}

/// One direction of a path.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Direction {
    /// Its capacity, with IP and UDP headers.
    pub rate_mbit: f64,
    /// The probes did not fill it, so it may have more.
    pub is_rate_least: bool,
    /// The share by which its capacity varies above and below that.
    pub swing: f64,
    /// The times in which it was lower still. A recording by an older version does not know them.
    pub dips: Option<Vec<Dip>>,
    /// Its queue holds at least this.
    pub queue_ms: f64,
    /// The longest datagram that arrived, of up to 1,500 bytes.
    pub mtu: u16,
    /// Its least delay, if what cannot be known of the clocks' offset is split evenly between the directions.
    pub delay_ms: f64,
    /// A `min_delay` that is true whatever that offset is.
    pub min_delay_ms: f64,
    /// Other traffic may have kept a queue on it all the time, so that is zero.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_busy: bool,
    /// The 99th percentile of its delay.
    pub p99_ms: f64,
    /// The share of the probes that it lost, in fades and in runs.
    pub loss: f64,
    /// How often it lost everything for a time.
    pub fades: usize,
    /// The longest such time.
    pub longest_fade_ms: usize,
    /// Its losses that go by datagrams and not by time.
    pub runs: Option<Runs>,
    /// The text of its trace of delays and fades. A recording that was loaded leaves that in its file.
    #[serde(skip)]
    pub(crate) delays: String,
}

/// A time in which a direction was slower than usual.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Dip {
    /// Its first millisecond in the traces.
    pub from_ms: u32,
    /// The one after its last.
    pub until_ms: u32,
    /// The rate of the burst that met it.
    pub mbit: f64,
}

/// Losses of so many datagrams in a row.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Runs {
    /// The share that is lost so.
    pub loss: f64,
    /// A run's mean length.
    pub datagrams: f64,
    /// Most runs have about that length.
    pub are_alike: bool,
}

impl Path {
    /// A `min_delay` that is true in both directions. A file's directions go by the roles, which a survey does not know.
    pub fn min_delay_ms(&self) -> f64 {
        self.up.min_delay_ms.min(self.down.min_delay_ms)
    }

    /// Up and down, with those names.
    pub fn directions(&self) -> [(&'static str, &Direction); 2] {
        [("up", &self.up), ("down", &self.down)]
    }
}

impl Recording {
    /// How long the hosts were watched for stalls.
    pub(crate) fn watched_seconds(&self) -> f64 {
        self.watched_seconds.unwrap_or(self.seconds)
    }

    /// Makes `folder`, unless it has a recording already.
    pub(crate) fn prepare(folder: &std::path::Path) -> Result<()> {
        let (name, file) = (folder.display(), folder.join(FIGURES));
        ensure!(!file.exists(), "{name} has a recording already; remove it or name another folder");
        let tried = fs::create_dir_all(folder).and_then(|()| fs::write(&file, ""));
        tried
            .and_then(|()| fs::remove_file(file))
            .with_context(|| format!("cannot write to {name}"))
    }

    /// Writes it to an existing `folder`. Each file is replaced whole, and the figures last, so a crash leaves a
    /// recording that opens.
    pub fn save(&self, folder: &std::path::Path) -> Result<()> {
        let write = |name: &str, text: &str| {
            let (file, draft) = (folder.join(name), folder.join(".draft"));
            let replace = || {
                let mut out = fs::File::create(&draft)?;
                out.write_all(text.as_bytes())?;
                out.sync_all()?;
                fs::rename(&draft, &file)?;
                sync_name(&file)
            };
            replace()
                .inspect_err(|_| _ = fs::remove_file(&draft))
                .with_context(|| format!("cannot write {}", file.display()))
        };
        for path in &self.paths {
            for (way, it) in path.directions() {
                write(&format!("{}.{way}", path.name), &it.delays)?;
            }
        }
        write(FIGURES, &format!("{FIRST_LINE}\n{}{LAST_LINE}\n", toml::to_string(self)?))
    }

    /// Reads the figures in `folder`, and checks that none of its files is cut short.
    pub fn load(folder: &std::path::Path) -> Result<Self> {
        let file = folder.join(FIGURES);
        let text = hawser_input::read(&file).with_context(|| {
            format!(
                "cannot read {}; name a folder that `hawser survey probe` wrote",
                file.display()
            )
        })?;
        let is_whole = !text.starts_with(FIRST_LINE) || text.lines().any(|it| it == LAST_LINE);
        check_whole(&file, is_whole)?;
        let read = hawser_input::Document::parse(&text).and_then(|it| it.read::<Self>());
        let recording = read.map_err(|mistake| anyhow!("{}: {mistake}", file.display()))?;
        for path @ Path { name, .. } in &recording.paths {
            check_name(name)
                .map_err(|remedy| anyhow!("{}: {name:?} is {remedy}", file.display()))?;
            for (way, _) in path.directions() {
                recording.check_trace(&folder.join(format!("{name}.{way}")))?;
            }
        }
        Ok(recording)
    }

    /// A trace has a line for its last millisecond. The simulator would play a shorter one in a loop.
    fn check_trace(&self, file: &std::path::Path) -> Result<()> {
        let text =
            hawser_input::read(file).with_context(|| format!("cannot read {}", file.display()))?;
        let last_ms = text.split_whitespace().nth_back(1).and_then(|it| it.parse::<f64>().ok());
        let is_long_enough = last_ms.is_some_and(|it| it + 1.0 >= (self.seconds * 1e3).round());
        check_whole(file, is_long_enough)
    }

    /// Each path's address for the files. A listener takes several paths at one, but an endpoint needs one for each.
    fn distinct_addresses(&self) -> Vec<SocketAddr> {
        let mut all = Vec::from_iter(self.paths.iter().map(|it| it.address));
        for (place, &Path { mut address, .. }) in self.paths.iter().enumerate() {
            if all[..place].contains(&address) {
                while all.contains(&address) {
                    address.set_port(address.port().checked_add(1).unwrap_or(1024));
                }
                all[place] = address;
            }
        }
        all
    }

    fn write_path_lines(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let paths = Vec::from_iter(self.paths.iter().zip(self.distinct_addresses()));
        for (Path { name, .. }, address) in paths.iter().filter(|it| it.0.address != it.1) {
            write!(
                f,
                "\nEach path needs a port of its own, so these lines give {name} {address}. Open that port too."
            )?;
        }
        for (is_crane, whose) in [(true, "crane"), (false, "centre")] {
            write!(f, "\n\nFor the [[peer]] at the {whose}:\n\npath = [")?;
            for (path @ Path { name, interface, is_metered, up, down, .. }, address) in &paths {
                let Direction { rate_mbit, mtu, .. } = if is_crane { up } else { down };
                let route = if is_crane { "connect" } else { "listen" };
                write!(f, "\n  {{ name = \"{name}\", {route} = \"{address}\"")?;
                if let Some(interface) = interface.as_deref().filter(|_| is_crane) {
                    write!(f, ", interface = {}", toml::Value::from(interface))?;
                }
                write!(f, ", rate = \"{rate_mbit}Mbit/s\", mtu = {mtu}")?;
                f.write_str(if *is_metered { ", metered = true" } else { "" })?;
                write!(f, ", min_delay = \"{}ms\" }},", path.min_delay_ms())?;
            }
            write!(f, "\n]")?;
        }
        Ok(())
    }
}

fn check_whole(file: &std::path::Path, is_whole: bool) -> Result<()> {
    ensure!(is_whole, "{} is cut short; copy the recording again", file.display());
    Ok(())
}

impl fmt::Display for Recording {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = self.paths.iter().map(|it| it.name.len()).fold(4, usize::max);
        writeln!(f, "{:width$}        Mbit/s  least ms  99% ms   MTU    loss", "path")?;
        for path in &self.paths {
            for (way, it) in path.directions() {
                writeln!(f, "{:width$} {way:4} {it}", path.name)?;
            }
        }
        for SharedFades { paths: [a, b], share } in &self.shared_fades {
            write!(f, "\n{a} and {b} fade together, for {:.2}% of the time.", share * 100.0)?;
        }
        for (place, Path { name, interface, .. }) in self.paths.iter().enumerate() {
            let other = self.paths[..place].iter().find(|it| it.interface == *interface);
            if let Some((Path { name: other, .. }, interface)) = other.zip(interface.as_ref()) {
                write!(
                    f,
                    "\n{other} and {name} both leave by {interface}. No verdict covers a cut of that interface."
                )?;
            }
        }
        let watched = self.watched_seconds();
        if watched > self.seconds {
            let lacking = watched - self.seconds;
            write!(f, "\nThis recording lacks the {lacking:.1} s of its bursts, and their fades.")?;
        }
        if self.paths.iter().any(|it| it.up.dips.is_none()) {
            f.write_str(
                "\nAn older version recorded this, and kept neither its lowest rates nor the fades among \
                 its runs. The verdict may be too kind; survey again.",
            )?;
        } else {
            let every = BURST_EVERY / SECOND;
            write!(
                f,
                "\nRates were measured every {every} s, so a briefer dip may have gone unseen."
            )?;
        }
        for (host, stalls) in [("crane", &self.crane_stalls_ms), ("centre", &self.centre_stalls_ms)]
        {
            write!(f, "\nStalls of the {host}'s host in {watched:.0} s: {}", stalls.len())?;
            stalls.iter().max().iter().try_for_each(|it| write!(f, ", of up to {it} ms"))?;
        }
        for Path { name, .. } in
            self.paths.iter().filter(|it| it.up.may_be_busy || it.down.may_be_busy)
        {
            write!(
                f,
                "\n{name} may have had a queue all the time, so it gets no min_delay, and its rate may be only \
                 its share. For those, survey it while it is idle."
            )?;
        }
        if self.is_clock_claim_false {
            write!(
                f,
                "\nThe wall clocks differ by more than --clock-error allows, so it was not used."
            )?;
        }
        self.write_path_lines(f)
    }
}

impl fmt::Display for Direction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rate_mbit, delay_ms, p99_ms, mtu, fades, longest_fade_ms, .. } = self;
        let rate = format!("{}{rate_mbit:.1}", if self.is_rate_least { ">" } else { "" });
        write!(f, "{rate:>8} {delay_ms:9.1} {p99_ms:7.1} {mtu:5} {:6.2}%", self.loss * 100.0)?;
        if let Some(runs) = self.runs.filter(|it| it.datagrams >= 1.5) {
            write!(f, "  in runs of {:.0}", runs.datagrams)?;
        }
        if *fades > 0 {
            write!(f, "  fades: {fades}, of up to {longest_fade_ms} ms")?;
        }
        if self.swing > 0.0 {
            write!(f, "  its rate varies by {:.0}%", self.swing * 100.0)?;
        }
        let dips = || self.dips.iter().flatten();
        if let Some(mbit) = dips().map(|it| it.mbit).reduce(f64::min) {
            let ms: f64 = dips().map(|it| f64::from(it.until_ms) - f64::from(it.from_ms)).sum();
            write!(f, "  its rate falls to {mbit:.1}, and is low for about {:.0} s", ms / 1e3)?;
        }
        Ok(())
    }
}
